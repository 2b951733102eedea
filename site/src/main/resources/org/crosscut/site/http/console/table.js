/**
 * @fileoverview Tables. A column is `{title, cell, numeric, help, sort, first}`: `sort` is its name
 * at the node, which does all sorting and paging, and `first` the order that a first click asks for.
 */

import { hrefWith } from './address.js';
import { el } from './dom.js';
import { count } from './format.js';

export const PAGE_ROWS = 50;

function frame(columns, rows, header) {
  const cell = (column, row) =>
    el('td', { class: column.numeric && 'numeric', 'data-title': column.title }, column.cell(row));
  return el(
    'div',
    { class: 'scroll' },
    el(
      'table',
      {},
      el('thead', {}, el('tr', {}, columns.map(header))),
      el(
        'tbody',
        {},
        rows.map((row) =>
          el(
            'tr',
            {},
            columns.map((column) => cell(column, row)),
          ),
        ),
      ),
    ),
  );
}

/**
 * A number that is cut off reads as a smaller one, so a table that is too wide is set
 * tighter, and then wraps its rows.
 */
export function fitTables() {
  for (const box of document.querySelectorAll('.scroll')) {
        box.classList.remove('tight', 'stacked');
    for (const form of ['tight', 'stacked']) {
      box.classList.toggle(form, box.scrollWidth > box.clientWidth);
    }
  }
}

function headerCell(column, content, sorted = null) {
  const attributes = { scope: 'col', title: column.help, 'aria-sort': sorted };
  return el('th', { ...attributes, class: column.numeric && 'numeric' }, content);
}

export function table(columns, rows) {
  return frame(columns, rows, (column) => headerCell(column, column.title));
}

/** What to ask the node for, given the address and the order that the table has at first. */
export function pageQuery(view, usual) {
  const { sort = usual.sort, order = usual.order, offset = 0 } = view.address.query;
  return { sort, order, offset, limit: PAGE_ROWS };
}

/** The page of rows that `query` asked for, with links to the other pages and orders. */
export function pagedTable(view, columns, rows, total, query) {
  const header = (column) => {
    if (!column.sort) return headerCell(column, column.title);
    const current = column.sort === query.sort;
    const reversed = query.order === 'asc' ? 'desc' : 'asc';
    const order = current ? reversed : (column.first ?? 'desc');
    const target = hrefWith(view, { sort: column.sort, order });
    return headerCell(
      column,
      el('a', { href: target, 'data-focus': `sort ${column.sort}` }, column.title),
      current ? `${query.order}ending` : null,
    );
  };
  return [frame(columns, rows, header), pager(view, Number(query.offset), rows.length, total)];
}

function pager(view, offset, shown, total) {
  const last = Math.floor((total - 1) / PAGE_ROWS) * PAGE_ROWS;
  const step = (label, to, possible) =>
    el(
      'a',
      {
        href: possible && hrefWith(view, { offset: to }),
        'aria-disabled': !possible && 'true',
        'data-focus': possible && label,
      },
      label,
    );
  const range = shown === 0 ? 'None' : `${count(offset + 1)}–${count(offset + shown)}`;
  return el(
    'nav',
    { class: 'pager', 'aria-label': 'Pages' },
    el('span', {}, `${range} of ${count(total)}`),
    shown < total && [
      step('First', 0, offset > 0),
      step('Previous', Math.max(0, offset - PAGE_ROWS), offset > 0),
      step('Next', offset + PAGE_ROWS, offset < last),
      step('Last', last, offset < last),
    ],
  );
}
