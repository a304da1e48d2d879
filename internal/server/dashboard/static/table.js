// Tables that are sorted by pressing a heading.

import { byId, element, link, onClick, show } from "./page.js";

const collator = new Intl.Collator("en", { numeric: true });
const tables = new Map();

onClick("sort", (column, button) => tables.get(button.closest("table").parentNode.id).sortBy(Number(column)));

export class Table {
  #id;
  #columns;
  #order;
  #onSort;
  #rows = [];
  #options = {};

  // A column has a heading, the value that a row is sorted by, and the cell that shows it (by default, the value).
  // It may also have a hint, and be a figure (aligned right), optional (left out on a phone), or sorted with the greatest first.
  // The table is at first sorted by the column with the heading sortedBy, or else left in the order given.
  // If the coordinator sorts the rows, each column has a key in place of a value, and onSort fetches them again.
  constructor(id, columns, sortedBy, onSort) {
    this.#onSort = onSort;
    this.#id = id;
    this.#columns = columns;
    const column = columns.findIndex((c) => c.heading === sortedBy);
    this.#order = { column, descending: Boolean(columns[column]?.greatestFirst) };
    tables.set(id, this);
  }

  get sortKey() {
    return (this.#order.descending ? "-" : "") + this.#columns[this.#order.column].key;
  }

  // The option rowClass is a function that gives a row's class.
  show(rows, options = {}) {
    this.#rows = rows;
    this.#options = options;
    const { rowClass = () => undefined } = options;
    const body = this.#sorted().map((row) =>
      element("tr", { class: rowClass(row) }, this.#columns.map((c) => element("td", { class: classOf(c) }, (c.cell ?? c.value)(row)))));
    const head = element("tr", {}, this.#columns.map((c, i) => this.#heading(c, i)));
    show(byId(this.#id), rows.length > 0 && element("table", {}, element("thead", {}, head), element("tbody", {}, body)));
  }

  sortBy(column) {
    const again = column === this.#order.column;
    this.#order = { column, descending: again ? !this.#order.descending : Boolean(this.#columns[column].greatestFirst) };
    this.show(this.#rows, this.#options);
    this.#onSort?.();
  }

  #heading(column, i) {
    const direction = this.#order.descending ? "descending" : "ascending";
    const attributes = { scope: "col", class: classOf(column), title: column.hint, "aria-sort": i === this.#order.column && direction };
    return element("th", attributes, link("sort", i, column.heading));
  }

  // Rows with no value come last in both directions, and equal rows keep the order in which they were given.
  #sorted() {
    const value = this.#columns[this.#order.column]?.value;
    if (!value) return this.#rows;
    const sign = this.#order.descending ? -1 : 1;
    return this.#rows.toSorted((rowA, rowB) => {
      const a = value(rowA) ?? null;
      const b = value(rowB) ?? null;
      if (a === null || b === null) return (a === null) - (b === null);
      return sign * (typeof a === "string" ? collator.compare(a, b) : (a > b) - (a < b));
    });
  }
}

const classOf = (column) => [column.figure && "figure", column.optional && "optional"].filter(Boolean).join(" ") || undefined;
