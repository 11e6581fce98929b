// The page's state in the URL fragment: channel, search, live, sort and one `after` per page, and token until it has been read.

export const readFragment = () => new URLSearchParams(location.hash.slice(1));

/**
 * Returns the current address with some parameters replaced. An empty string removes one.
 * @param {Record<string, string | string[]>} changes
 */
export function buildAddress(changes) {
  const parameters = readFragment();
  for (const [name, values] of Object.entries(changes)) {
    parameters.delete(name);
    [values].flat().filter(Boolean).forEach((value) => parameters.append(name, value));
  }
  return location.pathname + (parameters.size > 0 ? `#${parameters}` : "");
}

/** @param {Record<string, string | string[]>} changes */
export const updateFragment = (changes) => history.replaceState(null, "", buildAddress(changes));
