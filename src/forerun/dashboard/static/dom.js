// Builds and updates DOM nodes. A string always becomes a text node or an attribute value, never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const SVG_TAGS = new Set(["svg", "g", "line", "polygon", "rect", "text", "title"]);

export function getElement(id) {
  return document.getElementById(id);
}

/** children are nodes, strings or arrays of them; false and null are skipped. */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS(SVG_NAMESPACE, tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child !== false && child !== null));
  return element;
}

/** Set an element's children by changing only what differs, which preserves focus, selections and tooltips. */
export function renderChildren(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, children));
}

function patchChildren(target, source) {
  const currentNodes = [...target.childNodes];
  const nextNodes = [...source.childNodes];
  for (const node of currentNodes.slice(nextNodes.length)) node.remove();
  for (const [index, node] of nextNodes.entries()) {
    if (index < currentNodes.length) patchNode(currentNodes[index], node);
    else target.append(node);
  }
}

function patchNode(target, source) {
  if (target.isEqualNode(source)) return;
  if (target.nodeName !== source.nodeName || target.nodeType === Node.TEXT_NODE) {
    target.replaceWith(source);
    return;
  }
  for (const name of target.getAttributeNames()) {
    const isSetByUser = name === "open";
    if (!isSetByUser && !source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const name of source.getAttributeNames()) {
    const value = source.getAttribute(name);
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  }
  patchChildren(target, source);
}
