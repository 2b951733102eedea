/**
 * @fileoverview Builds elements. A child that is not an element becomes a text node, so no data
 * can ever be markup.
 */

const SVG = 'http://www.w3.org/2000/svg';

/**
 * Sets attributes, but `style` is an object of properties and `on` one of listeners. Attributes
 * and children that are null, undefined or false are left out, and arrays are flattened.
 */
function build(element, { style = {}, on = {}, ...attributes }, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (isPresent(value)) element.setAttribute(name, value === true ? '' : value);
  }
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  for (const [name, listener] of Object.entries(on)) element.addEventListener(name, listener);
  return fill(element, children);
}

function isPresent(value) {
  return value !== null && value !== undefined && value !== false;
}

export function el(tag, attributes = {}, ...children) {
  return build(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return build(document.createElementNS(SVG, tag), attributes, children);
}

/** Replaces an element's children. */
export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(isPresent));
  return element;
}

export function byId(id) {
  return document.getElementById(id);
}
