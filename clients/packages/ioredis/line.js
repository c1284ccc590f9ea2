// A Set keeps its order too, but takes long to find its first item once many have been deleted.

/** @template Item */
class Line {
  /** @type {Map<Item, { before?: Item, after?: Item }>} */
  #links = new Map();
  /** @type {Item | undefined} */
  first;
  /** @type {Item | undefined} */
  #last;

  /** @param {Item} item */
  add(item) {
    this.#links.set(item, { before: this.#last, after: undefined });
    this.#join(this.#last, item);
    this.#last = item;
  }

  /** @param {Item} item */
  delete(item) {
    const link = this.#links.get(item);
    if (link) this.#join(link.before, link.after);
    return this.#links.delete(item);
  }

  /** @param {Item} item */
  before(item) {
    return this.#links.get(item)?.before;
  }

  /** @param {Item} item */
  after(item) {
    return this.#links.get(item)?.after;
  }

  items() {
    return [...this.#links.keys()];
  }

  /** @type {(before: Item | undefined, after: Item | undefined) => void} */
  #join(before, after) {
    const earlier = this.#links.get(/** @type {Item} */ (before));
    const later = this.#links.get(/** @type {Item} */ (after));
    if (earlier) earlier.after = after;
    else this.first = after;
    if (later) later.before = before;
    else this.#last = before;
  }
}

module.exports = { Line };
