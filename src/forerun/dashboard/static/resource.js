// The latest reply of one endpoint of the dashboard server.

const REQUEST_TIMEOUT_MS = 30000;

export class Resource {
  value = null;
  error = null; // Of the latest request.
  isMissing = false; // The server does not know the requested job.
  receivedAt = 0; // Date.now() of value.
  #query = null; // Of the latest request.
  #isPending = false;

  /** getParameters returns the query's parameters, or null if nothing is needed. */
  constructor(path, getParameters, onChange) {
    Object.assign(this, { path, getParameters, onChange });
  }

  /** Request the value if its parameters have changed; with force, in any case. */
  async refresh(force = false) {
    const parameters = this.getParameters();
    const query = parameters && String(new URLSearchParams(parameters));
    if (query === this.#query && (this.#isPending || !force)) return;
    if (query === null || new URLSearchParams(this.#query ?? "").get("job") !== (parameters.job ?? null)) {
      Object.assign(this, { value: null, error: null, isMissing: false });
    }
    this.#query = query;
    this.#isPending = query !== null;
    if (query === null) return;
    const update = await fetchReply(`api/${this.path}?${query}`);
    if (query !== this.#query) return;
    this.#isPending = false;
    Object.assign(this, update);
    this.onChange();
  }
}

async function fetchReply(url) {
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (response.ok) return { value: await response.json(), error: null, isMissing: false, receivedAt: Date.now() };
    const error = await response.text();
    return response.status === 404 ? { value: null, error, isMissing: true } : { error };
  } catch {
    return { error: "The dashboard server does not answer." };
  }
}
