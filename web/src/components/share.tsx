import { useSignal } from "@preact/signals";
import { useMemo } from "preact/hooks";
import { encodeQR } from "qr";
import { formatAddress, messages } from "../language";
import { wallet } from "../wallet/client";
import { FailureNotice, useAction, useLoad } from "./form";

export function QrCode({ text, label }: { text: string; label: string }) {
  const svg = useMemo(() => encodeQR(text, "svg", { ecc: "low", border: 4 }), [text]);
  return <img class="qr-code" src={`data:image/svg+xml,${encodeURIComponent(svg)}`} alt={label} />;
}

export function RequestQrCode({
  request: { uri, linkable },
}: {
  request: { uri: string; linkable: boolean };
}) {
  const { value: terms } = useLoad(() => wallet.parsePayee(uri));
  return (
    <>
      {/* Upper case fits the alphanumeric mode, which makes the code smaller. */}
      <QrCode text={uri.toUpperCase()} label={messages.value.qrCode} />
      <small class="centered">{formatAddress(terms?.address ?? "")}</small>
      {linkable && <p class="notice">{messages.value.linkableWarning}</p>}
    </>
  );
}

/** Opens the system's share sheet, or else copies `text`. */
export function ShareButton({ label, text }: { label: string; text: string }) {
  const isCopied = useSignal(false);
  const { failure, runAction } = useAction();
  async function shareText(): Promise<void> {
    if (navigator.canShare?.({ text })) {
      return navigator.share({ text }).catch((error: Error) => {
        if (error.name !== "AbortError") throw error;
      });
    }
    await navigator.clipboard.writeText(text);
    isCopied.value = true;
  }
  return (
    <>
      <button type="button" class="button" aria-live="polite" onClick={() => runAction(shareText)}>
        {isCopied.value ? messages.value.copied : label}
      </button>
      <FailureNotice failure={failure} />
    </>
  );
}
