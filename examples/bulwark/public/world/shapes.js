// The few shapes from which every model is built.
import * as THREE from "three";

/** @typedef {[x: number, y: number, z: number]} Triple */

/** Each fits a cube with an edge of 1, and stands on its origin. */
const GEOMETRIES = {
  box: new THREE.BoxGeometry().translate(0, 0.5, 0),
  cylinder: new THREE.CylinderGeometry(0.5, 0.5, 1, 10).translate(0, 0.5, 0),
  cone: new THREE.ConeGeometry(0.5, 1, 7).translate(0, 0.5, 0),
  ball: new THREE.IcosahedronGeometry(0.5, 1).translate(0, 0.5, 0),
  rock: new THREE.DodecahedronGeometry(0.5).translate(0, 0.3, 0),
  roof: new THREE.ExtrudeGeometry(new THREE.Shape().moveTo(-0.5, 0).lineTo(0.5, 0).lineTo(0, 1), {
    bevelEnabled: false,
  }).translate(0, 0, -0.5),
};

/** @type {Map<string, THREE.Material>} */
const materials = new Map();

/**
 * Adds a shape to `parent`. Geometries and materials are shared, so a mesh needs no disposal.
 *
 * @param {THREE.Object3D} parent
 * @param {keyof typeof GEOMETRIES} shape
 * @param {number} color
 * @param {Triple} size
 * @param {Triple} position of its base
 * @param {{glows?: boolean}} [options]
 */
export function addShape(parent, shape, color, size, position, { glows = false } = {}) {
  const key = `${color} ${glows}`;
  if (!materials.has(key)) {
    materials.set(
      key,
      glows ? new THREE.MeshBasicMaterial({ color }) : new THREE.MeshLambertMaterial({ color, flatShading: true }),
    );
  }
  const mesh = new THREE.Mesh(GEOMETRIES[shape], materials.get(key));
  mesh.scale.set(...size);
  mesh.position.set(...position);
  mesh.castShadow = mesh.receiveShadow = !glows;
  parent.add(mesh);
  return mesh;
}

/** @param {THREE.Object3D} parent @param {Triple} position @param {number} [rotation] about the vertical axis */
export function addGroup(parent, position, rotation = 0) {
  const group = new THREE.Group();
  group.position.set(...position);
  group.rotation.y = rotation;
  parent.add(group);
  return group;
}
