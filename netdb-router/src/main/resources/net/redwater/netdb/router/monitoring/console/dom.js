// Element builders. Strings become text nodes, so the router's data is never parsed as markup.

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const NUMBER_FORMAT = new Intl.NumberFormat('en', { maximumSignificantDigits: 3 });

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tagName, attributes, ...children) {
  return populateElement(document.createElement(tagName), attributes, children);
}

export function createSvgElement(tagName, attributes, ...children) {
  return populateElement(document.createElementNS(SVG_NAMESPACE, tagName), attributes, children);
}

export function getElement(id) {
  return document.getElementById(id);
}

/** Leaves unchanged or selected content alone, so that it can be copied, and screen readers do not repeat it. */
export function updateChildren(container, ...children) {
  const selection = document.getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(container, true);
  const replacement = populateElement(container.cloneNode(), {}, children);
  if (!isSelected && !replacement.isEqualNode(container)) container.replaceChildren(...replacement.childNodes);
}

export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

export function formatNumber(value) {
  return Number.isFinite(value) ? NUMBER_FORMAT.format(value) : '–';
}
