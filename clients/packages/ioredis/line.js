// A linked list. A Set keeps its order too, but takes long to find its first item once many have been deleted, and a deep
// pipeline spends most of its time on collecting the garbage of such tables.

/**
 * An item's place in a line. Its owner keeps it, to find the item's neighbours and to delete the item.
 * @template Item
 * @typedef {{ item: Item, before: Place<Item> | undefined, after: Place<Item> | undefined }} Place
 */

/** @template Item */
class Line {
  /** @type {Place<Item> | undefined} */
  first;
  /** @type {Place<Item> | undefined} */
  #last;

  /** @param {Item} item */
  add(item) {
    /** @type {Place<Item>} */
    const place = { item, before: undefined, after: undefined };
    this.#join(this.#last, place);
    this.#last = place;
    return place;
  }

  /**
   * Does nothing for a place that has been deleted.
   * @param {Place<Item> | undefined} place
   */
  delete(place) {
    if (!place || (!place.before && place !== this.first)) return;
    this.#join(place.before, place.after);
    place.before = undefined;
    place.after = undefined;
  }

  items() {
    const items = [];
    for (let place = this.first; place; place = place.after) items.push(place.item);
    return items;
  }

  /** @type {(before: Place<Item> | undefined, after: Place<Item> | undefined) => void} */
  #join(before, after) {
    if (before) before.after = after;
    else this.first = after;
    if (after) after.before = before;
    else this.#last = before;
  }
}

module.exports = { Line };
