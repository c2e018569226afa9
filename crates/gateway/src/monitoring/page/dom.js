// Updates the page in place, because a replaced node loses its selection.

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(node, true);
}

// Replaces only the characters that differ. Selected figures stay as they are, so that they can be copied.
function updateTextNode(node, text) {
  const oldText = node.data;
  if (oldText === text || (node.parentElement.matches(".detail") && isSelected(node))) return;
  const maxCommonLength = Math.min(oldText.length, text.length);
  let prefixLength = 0;
  while (prefixLength < maxCommonLength && oldText[prefixLength] === text[prefixLength]) prefixLength++;
  let suffixLength = 0;
  while (prefixLength + suffixLength < maxCommonLength && oldText.at(-1 - suffixLength) === text.at(-1 - suffixLength)) suffixLength++;
  node.replaceData(prefixLength, oldText.length - prefixLength - suffixLength, text.slice(prefixLength, text.length - suffixLength));
}

// Makes the children of `parent` equal to `nodes`, and keeps every node whose name and id match.
export function updateChildren(parent, nodes) {
  nodes.forEach((node, index) => {
    const oldNode = parent.childNodes[index];
    if (!oldNode) {
      parent.append(node);
    } else if (oldNode.nodeName !== node.nodeName || oldNode.id !== node.id) {
      oldNode.replaceWith(node);
    } else if (node instanceof Text) {
      updateTextNode(oldNode, node.data);
    } else {
      oldNode.className = node.className;
      updateChildren(oldNode, [...node.childNodes]);
    }
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

export function setText(id, text) {
  const element = document.getElementById(id);
  updateChildren(element, text ? [new Text(text)] : []);
  return element;
}
