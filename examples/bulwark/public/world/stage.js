// The renderer, the light, and a camera that follows the player.
import * as THREE from "three";

const SKY_COLOR = 0x2b2f45;
const CAMERA_OFFSET = new THREE.Vector3(0, 18, 23);
const SUN_OFFSET = new THREE.Vector3(-22, 24, 16);
const GROUND = new THREE.Plane(new THREE.Vector3(0, 1, 0));

/** Drawing may take about this share of the time, so that a machine without a GPU stays responsive. */
const MAX_SOFTWARE_DUTY = 0.15;

export class Stage {
  scene = new THREE.Scene();
  #camera = new THREE.PerspectiveCamera(40, 1, 1, 120);
  #sun = new THREE.DirectionalLight(0xffdcb0, 2.3);
  #renderer = new THREE.WebGLRenderer({ antialias: true });
  #element;
  #isSoftware;
  #nextDrawingTimeMs = 0;
  /** @type {{fence: WebGLSync | null, startMs: number} | undefined} */
  #drawing;

  /** Throws if the browser has no WebGL. @param {HTMLElement} element */
  constructor(element) {
    this.#element = element;
    const context = this.#renderer.getContext();
    const parameter = context.getExtension("WEBGL_debug_renderer_info")?.UNMASKED_RENDERER_WEBGL ?? context.RENDERER;
    this.#isSoftware = /swiftshader|llvmpipe|basic render/i.test(context.getParameter(parameter));
    this.#renderer.shadowMap.enabled = true;
    this.#renderer.toneMapping = THREE.ACESFilmicToneMapping;
    this.#sun.castShadow = true;
    this.#sun.shadow.mapSize.setScalar(this.#isSoftware ? 1024 : 2048);
    this.#sun.shadow.normalBias = 0.08;
    Object.assign(this.#sun.shadow.camera, { left: -32, right: 32, top: 32, bottom: -32, far: 90 });
    this.scene.background = new THREE.Color(SKY_COLOR);
    this.scene.fog = new THREE.Fog(SKY_COLOR, 38, 85);
    this.scene.add(new THREE.HemisphereLight(0x9fb2ee, 0x6b5a48, 1.6), this.#sun, this.#sun.target);
    element.replaceChildren(this.#renderer.domElement);
  }

  /** Draws the scene around `focus`, and returns true, unless a software renderer has to rest. @param {THREE.Vector3} focus */
  tryDrawScene(focus) {
    const { clientWidth, clientHeight } = this.#element;
    if (clientHeight === 0 || !this.#isReady()) return false;
    const size = this.#renderer.getSize(new THREE.Vector2());
    if (size.x !== clientWidth || size.y !== clientHeight) {
      this.#renderer.setDrawingBufferSize(clientWidth, clientHeight, Math.min(2, devicePixelRatio));
      this.#camera.aspect = clientWidth / clientHeight;
      this.#camera.updateProjectionMatrix();
    }
    this.#camera.position.copy(focus).add(CAMERA_OFFSET);
    this.#camera.lookAt(focus.x, 1, focus.z - 1.5);
    // In steps, so that the edges of shadows do not flicker.
    this.#sun.target.position.copy(focus).divideScalar(8).round().multiplyScalar(8);
    this.#sun.position.copy(this.#sun.target.position).add(SUN_OFFSET);
    const startMs = performance.now();
    this.#renderer.render(this.scene, this.#camera);
    if (this.#isSoftware) {
      const context = /** @type {WebGL2RenderingContext} */ (this.#renderer.getContext());
      this.#drawing = { fence: context.fenceSync(context.SYNC_GPU_COMMANDS_COMPLETE, 0), startMs };
    }
    return true;
  }

  /** Puts `label` over `point` of the latest drawing. @param {HTMLElement} label @param {THREE.Vector3} point */
  positionLabel(label, point) {
    const { x, y, z } = point.clone().project(this.#camera);
    label.hidden = Math.max(Math.abs(x), Math.abs(y), Math.abs(z)) > 1;
    label.style.left = `${50 + 50 * x}%`;
    label.style.top = `${50 - 50 * y}%`;
  }

  /** Returns which of `objects` is under the pointer, and the ground there. @param {MouseEvent} event @param {THREE.Object3D[]} objects */
  pickTarget({ clientX, clientY }, objects) {
    const { left, top, width, height } = this.#element.getBoundingClientRect();
    const pointer = new THREE.Vector2((2 * (clientX - left)) / width - 1, 1 - (2 * (clientY - top)) / height);
    const raycaster = new THREE.Raycaster();
    raycaster.setFromCamera(pointer, this.#camera);
    /** @type {THREE.Object3D | null | undefined} */
    let object = raycaster.intersectObjects(objects)[0]?.object;
    while (object && !objects.includes(object)) object = object.parent;
    return { object, point: raycaster.ray.intersectPlane(GROUND, new THREE.Vector3()) };
  }

  close() {
    this.#renderer.dispose();
    this.#element.replaceChildren();
  }

  #isReady() {
    const nowMs = performance.now();
    if (this.#drawing?.fence) {
      const context = /** @type {WebGL2RenderingContext} */ (this.#renderer.getContext());
      if (context.getSyncParameter(this.#drawing.fence, context.SYNC_STATUS) !== context.SIGNALED) return false;
      context.deleteSync(this.#drawing.fence);
      this.#nextDrawingTimeMs = nowMs + Math.min(1000, (nowMs - this.#drawing.startMs) * (1 / MAX_SOFTWARE_DUTY - 1));
      this.#drawing = undefined;
    }
    return nowMs >= this.#nextDrawingTimeMs;
  }
}
