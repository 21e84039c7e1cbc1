// The bar over the picture: volume, full screen, and the choice between less delay and fewer glitches.

const STEADY_KEY = "mixcast-steady";

function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// A page in another site's frame may be refused its storage.
function stored(use) {
  try {
    return use(localStorage);
  } catch {
    return null;
  }
}

export class Controls {
  #volume = make("input", { type: "range", id: "volume", min: 0, max: 1, step: 0.05, value: 1 });
  #steady = make("input", { type: "checkbox", id: "steady", checked: stored((all) => all[STEADY_KEY] === "true") });

  constructor(screen, onChange) {
    const toggleFullScreen = () => (document.fullscreenElement ? document.exitFullscreen() : screen.requestFullscreen());
    const bar = make(
      "div",
      { className: "controls", oninput: onChange },
      make("label", {}, "Volume", this.#volume),
      make("label", {}, this.#steady, "Fewer glitches, more delay"),
      make("button", { onclick: toggleFullScreen, hidden: !document.fullscreenEnabled }, "Full screen"),
    );
    this.#steady.onchange = () => stored((all) => (all[STEADY_KEY] = this.steady));
    screen.append(bar);
  }

  get volume() {
    return Number(this.#volume.value);
  }

  get steady() {
    return this.#steady.checked;
  }
}
