// A deterministic force-directed layout of a graph.

/** @typedef {{ x: number, y: number }} Point */

const MAX_ITERATION_COUNT = 400;
/** The pairs of nodes that a layout visits at most, so that one with many nodes stays quick. */
const MAX_PAIR_COUNT = 20_000_000;
const MIN_SIZE = { x: 720, y: 440 };
const CELLS_PER_NODE = 1.3;

/**
 * Gives each node its own cell of a grid, so that no labels overlap. Returns the grid's size and the cells' centers.
 * @type {(nodeCount: number, edges: number[][], minCellSize: Point) => { size: Point, points: Point[] }}
 */
export const computeGridLayout = (nodeCount, edges, minCellSize) => {
  const cellCount = Math.max(nodeCount, 1) * CELLS_PER_NODE;
  const columnCount = Math.ceil(Math.sqrt((cellCount * minCellSize.y * MIN_SIZE.x) / (minCellSize.x * MIN_SIZE.y)));
  const rowCount = Math.ceil(cellCount / columnCount);
  const size = {
    x: Math.max(MIN_SIZE.x, columnCount * minCellSize.x),
    y: Math.max(MIN_SIZE.y, rowCount * minCellSize.y),
  };
  const freeCells = Array.from({ length: columnCount * rowCount }, (_, index) => ({
    x: (((index % columnCount) + 0.5) * size.x) / columnCount,
    y: ((Math.floor(index / columnCount) + 0.5) * size.y) / rowCount,
  }));
  const points = computeLayout(nodeCount, edges, size, 1.1 * Math.sqrt((size.x * size.y) / nodeCount)).map(
    ({ x, y }) => {
      const distances = freeCells.map((cell) => (cell.x - x) ** 2 + (cell.y - y) ** 2);
      return freeCells.splice(distances.indexOf(Math.min(...distances)), 1)[0];
    },
  );
  return { size, points };
};

/**
 * Returns a position within `size` for each node, about `spacing` or more from the others.
 * @type {(nodeCount: number, edges: number[][], size: Point, spacing: number) => Point[]}
 */
const computeLayout = (nodeCount, edges, size, spacing) => {
  const points = Array.from({ length: nodeCount }, (_, index) => {
    const [angle, radius] = [index * 2.4, Math.sqrt(index / nodeCount) / 2];
    return { x: size.x * (0.5 + radius * Math.cos(angle)), y: size.y * (0.5 + radius * Math.sin(angle)) };
  });
  const iterationCount = Math.min(MAX_ITERATION_COUNT, Math.floor(MAX_PAIR_COUNT / nodeCount ** 2));
  for (let iteration = 1; iteration <= iterationCount; iteration++) {
    // Edges pull strongly at first, which lets nodes pass each other. Only the spacing acts at the end.
    const attraction = 0.2 * (1 - iteration / iterationCount) ** 2;
    for (const [from, to] of edges) adjustDistance(points[from], points[to], (distance) => -attraction * distance);
    for (let index = 0; index < nodeCount; index++) {
      for (let other = 0; other < index; other++) {
        adjustDistance(points[index], points[other], (distance) => Math.max(spacing - distance, 0));
      }
    }
    for (const point of points) {
      point.x = Math.min(Math.max(point.x, 0), size.x);
      point.y = Math.min(Math.max(point.y, 0), size.y);
    }
  }
  return points;
};

/** @type {(first: Point, second: Point, getIncrease: (distance: number) => number) => void} */
const adjustDistance = (first, second, getIncrease) => {
  // The small offsets separate points that coincide.
  const x = second.x - first.x || 0.1;
  const y = second.y - first.y || 0.1;
  const distance = Math.sqrt(x * x + y * y);
  const factor = getIncrease(distance) / distance / 2;
  first.x -= x * factor;
  first.y -= y * factor;
  second.x += x * factor;
  second.y += y * factor;
};
