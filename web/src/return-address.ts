/** Whether payments from this browser carry a return address. */

const STORAGE_KEY = "omits-return-address";

export function omitsReturnAddress(): boolean {
  return localStorage.getItem(STORAGE_KEY) !== null;
}

export function setReturnAddressEnabled(isEnabled: boolean): void {
  if (isEnabled) localStorage.removeItem(STORAGE_KEY);
  else localStorage.setItem(STORAGE_KEY, "");
}
