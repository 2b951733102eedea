/** @fileoverview The small pieces that pages are made of. */

import { href, hrefWith } from './address.js';
import { getFile } from './api.js';
import { el } from './dom.js';
import { capitalized } from './format.js';

const SAVING_MILLIS = 60000;

/** Each page has one, and it takes the focus when the page opens. */
export function heading(title, ...lead) {
  return el(
    'div',
    { class: 'heading' },
    el('h1', { tabindex: -1 }, title),
    lead.length > 0 && el('p', {}, lead),
  );
}

/** The aside stands beside the title: a link or a legend. */
export function card(title, aside, ...body) {
  return el(
    'section',
    { class: 'card', 'aria-label': title },
    el('div', { class: 'card-head' }, el('h2', {}, title), aside),
    body,
  );
}

export function columns(...cards) {
  return el('div', { class: 'columns' }, cards);
}

export function link(target, ...text) {
  return el('a', { href: target }, text);
}

export function note(...text) {
  return el('p', { class: 'note' }, text);
}

export function empty(...text) {
  return el('p', { class: 'empty' }, text);
}

export function tag(text) {
  return el('span', { class: 'tag', 'data-kind': text }, text);
}

/** Headline numbers, each a `[label, value, remark]`. */
export function figures(...all) {
  return el(
    'dl',
    { class: 'figures' },
    all.map(([label, value, remark]) =>
      el('div', {}, el('dt', {}, label), el('dd', {}, value), el('dd', { class: 'note' }, remark)),
    ),
  );
}

/** An id exactly as the bank has it: spaces kept, and its writing direction kept to itself. */
export function accountId(id) {
  return el('bdi', { class: 'account' }, id);
}

/**
 * Links that set the address's parameter `name`, each a `[label, value]`, with the first for none.
 * A value that is in force is always shown, also where it would not be offered.
 */
export function filter(view, name, [none, ...offered], describe = capitalized) {
  const current = view.address.query[name];
  const isOffered = current === undefined || offered.some(([, value]) => value === current);
  const options = isOffered ? offered : [...offered, [describe(current), current]];
  const option = ([label, value]) =>
    el(
      'a',
      {
        href: hrefWith(view, { [name]: value }),
        'aria-current': value === current && 'true',
        'data-focus': `${name} ${label}`,
      },
      label,
    );
  return (
    options.length > 0 &&
    el('nav', { class: 'choices', 'aria-label': capitalized(name) }, [none, ...options].map(option))
  );
}

/** A link into an earlier clustering, or only its text if that is not among those `kept`. */
export function linkIfKept(kept, clustering, path, text) {
  return kept.some(({ id }) => id === clustering) ? link(href(path, { in: clustering }), text) : text;
}

/** What `act` throws is shown beside the button. */
export function actionButton(label, act, attributes) {
  const problem = el('span', { class: 'problem', role: 'alert' });
  // A button that is really disabled would lose the focus.
  const click = async ({ target: button }) => {
    if (button.hasAttribute('aria-disabled')) return;
    problem.textContent = '';
    button.setAttribute('aria-disabled', 'true');
    try {
      await act();
    } catch (error) {
      problem.textContent = `That did not work: ${error.message}.`;
    }
    button.removeAttribute('aria-disabled');
  };
  return el('span', { class: 'action' }, problem, el('button', { ...attributes, on: { click } }, label));
}

/** Saves a reply under this name. A plain link could not carry the token. */
export function downloadButton(label, path, query, name) {
  const save = async () => {
    const url = URL.createObjectURL(await getFile(path, query));
    el('a', { href: url, download: name }).click();
    setTimeout(() => URL.revokeObjectURL(url), SAVING_MILLIS);
  };
  return actionButton(label, save, { class: 'quiet' });
}

/** A form with one field and one button. What `submit` throws is shown under them. */
export function oneFieldForm({ label, input, button, submit }) {
  const field = el('input', { required: true, autocomplete: 'off', 'data-focus': label, ...input });
  const problem = el('p', { class: 'problem', role: 'alert' });
  const send = async (event) => {
    event.preventDefault();
    problem.textContent = '';
    try {
      await submit(field.value, field);
    } catch (error) {
      problem.textContent = `That did not work: ${error.message}.`;
    }
  };
  return el(
    'form',
    { on: { submit: send } },
    el('label', {}, el('span', {}, label), field),
    el('button', { type: 'submit' }, button),
    problem,
  );
}
