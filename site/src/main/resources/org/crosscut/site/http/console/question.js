/** @fileoverview The dialog by which every decision is made. It never loses a note that was typed. */

import { el, fill } from './dom.js';
import { noteList } from './notes.js';
import { note } from './parts.js';

const MOST_NOTE_CHARS = 500;

/** By question, what was typed and is not saved yet. */
const drafts = new Map();

export function forgetDrafts() {
  drafts.clear();
}

/**
 * A button that first asks in a dialog. What `submit` throws is shown there. `then` runs once the
 * dialog has closed and given the focus back.
 *
 * `about` names the lead, case or account, and `wants` says if a note is required, optional or none.
 * `submit` also gets the tag of the notes that the reader has seen: at first `etag`, and after a
 * conflict that of the notes in the dialog; and whether there was one. `giveWay` gets the conflict if
 * the reader then leaves it. A `final` one cannot be overruled, and overruling another deletes a note
 * whose action is `replaces`. A button that is `off` says why, and does nothing.
 */
export function askingButton(question) {
  const { label, about, off } = question;
  const key = `${label} ${about}`;
  const click = () => off || ask(question, key);
  const state = { 'aria-disabled': off && 'true', title: off };
  return el('button', { class: 'plain', 'data-focus': key, 'data-asks': true, ...state, on: { click } }, label);
}

function ask({ label, title, text, wants = 'required', etag, submit, then, giveWay = then, final, replaces }, key) {
  let conflict = null;
  const keepDraft = () => drafts.set(key, field.value);
  const field = el('textarea', { required: wants === 'required', rows: 4, on: { input: keepDraft } });
  field.value = drafts.get(key) ?? '';
  const problem = el('p', { class: 'problem', role: 'alert' });
  const standing = el('div', { 'aria-live': 'polite' });
  const confirm = el('button', { type: 'submit' }, label);
  const send = async (event) => {
    event.preventDefault();
    if (confirm.disabled) return;
    problem.textContent = '';
    confirm.disabled = field.readOnly = true;
    try {
      const { length } = Array.from(field.value);
      if (length > MOST_NOTE_CHARS) {
        throw new Error(`the note has ${length} characters, and may have ${MOST_NOTE_CHARS}`);
      }
      await submit({ note: field.value }, conflict?.etag ?? etag, conflict !== null);
      drafts.delete(key);
      conflict = null;
      dialog.close();
      then();
    } catch (error) {
      problem.textContent = `That did not work: ${error.message}.`;
      field.readOnly = false;
      confirm.disabled = Boolean(error.conflict && final && error.status === 409);
      if (error.conflict) {
        ({ conflict } = error);
        const isAtRisk = conflict.notes.some(({ action }) => action === replaces);
        fill(
          standing,
          noteList(conflict.notes) || (error.status === 412 && note('No note stands now.')),
          isAtRisk && note('Going ahead replaces the note of that kind, since this bank is not at level 4 yet.'),
        );
        standing.querySelector('li:last-child')?.scrollIntoView({ block: 'nearest' });
        if (!confirm.disabled) confirm.textContent = `${label} all the same`;
      }
      // A second Enter must not overrule what has only just been shown.
      (error.conflict ? cancel : confirm).focus();
    }
  };
  const sendOnControlEnter = ({ key: pressed, ctrlKey, metaKey, target }) => {
    if (pressed === 'Enter' && (ctrlKey || metaKey) && target !== cancel) confirm.click();
  };
  const cancel = el(
    'button',
    { type: 'button', class: 'plain', autofocus: wants !== 'required', on: { click: () => dialog.close() } },
    'Cancel',
  );
  const close = () => {
    dialog.remove();
    if (conflict) giveWay(conflict);
  };
  const dialog = el(
    'dialog',
    { 'aria-labelledby': 'question', on: { close } },
    el(
      'form',
      { on: { submit: send, keydown: sendOnControlEnter } },
      el('h2', { id: 'question' }, title),
      note(text),
      wants !== 'none' && el('label', {}, el('span', {}, wants === 'required' ? 'Note' : 'Note, if any'), field),
      problem,
      standing,
      el('div', { class: 'actions' }, confirm, cancel),
    ),
  );
  // The second half of a double click was aimed at what stood there before.
  dialog.addEventListener('click', (event) => event.detail > 1 && ignore(event), { capture: true });
  document.body.append(dialog);
  dialog.showModal();
}

function ignore(event) {
  event.preventDefault();
  event.stopPropagation();
}
