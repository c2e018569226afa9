const PATHS = {
  back: "M15 5l-7 7 7 7",
  check: "M5 13l4.5 4.5L19 7",
  cross: "M6 6l12 12M18 6L6 18",
  clock: "M12 3a9 9 0 100 18 9 9 0 000-18M12 7v5l3 2",
  incoming: "M12 5v14M6 13l6 6 6-6",
  outgoing: "M12 19V5M6 11l6-6 6 6",
  refresh: "M19 8a8 8 0 101 5M20 3v5h-5",
  refund: "M9 5L4 10l5 5M4 10h11a5 5 0 010 10h-3",
  scan: "M4 8V4h4M16 4h4v4M20 16v4h-4M8 20H4v-4M4 12h16",
  settings: "M4 7h16M4 17h16M9 4v6M15 14v6",
  warning: "M12 5v9M12 18.5v.5",
};

export type IconName = keyof typeof PATHS;

export function Icon({ name }: { name: IconName }) {
  return (
    <svg class="icon" viewBox="0 0 24 24" aria-hidden="true">
      <path d={PATHS[name]} />
    </svg>
  );
}
