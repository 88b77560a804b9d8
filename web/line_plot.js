import {createHtml, createSvg} from './dom.js';
import {formatTime} from './format.js';

/** @typedef {{time: number, value: number, title: string, href: string, isIncomplete: boolean}} Point */
/** @typedef {{className: string, points: Point[]}} Line */
/** @typedef {{start: number, end: number, interval: number, shadedRanges: [number, number][]}} TimeAxis Milliseconds. */

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [620, 190, 46, 10, 10, 24];
const VALUE_TICK_COUNT = 4;

/**
 * Returns the least round step with which VALUE_TICK_COUNT steps reach `maximum`.
 * @param {number} maximum
 */
function chooseStep(maximum) {
  const power = 10 ** Math.floor(Math.log10(maximum / VALUE_TICK_COUNT));
  return power * ([1, 2, 2.5, 5].find((factor) => factor * power * VALUE_TICK_COUNT >= maximum) ?? 10);
}

/**
 * A point is a link, in the middle of its interval. A line is interrupted where an interval has no point.
 * @param {string} title
 * @param {Line[]} lines
 * @param {TimeAxis} axis
 * @param {[number, number]} [bounds] Of the values. By default they start at 0.
 */
export function createLinePlot(title, lines, axis, bounds) {
  const largest = lines.flatMap((line) => line.points).reduce((maximum, {value}) => Math.max(maximum, value), 0);
  const [minimum, maximum] = bounds ?? [0, VALUE_TICK_COUNT * chooseStep(largest || 1)];
  /** @param {number} time */
  const getX = (time) => LEFT + (WIDTH - LEFT - RIGHT) * (time - axis.start) / (axis.end - axis.start);
  /** @param {number} value */
  const getY = (value) => HEIGHT - BOTTOM - (HEIGHT - TOP - BOTTOM) * (value - minimum) / (maximum - minimum);
  /** @param {Point} point */
  const getPosition = ({time, value}) => ({cx: getX(time + axis.interval / 2), cy: getY(value)});

  const shading = axis.shadedRanges.map(([start, end]) => createSvg('rect',
    {class: 'incomplete', x: getX(start), y: TOP, width: Math.max(1, getX(end) - getX(start)), height: HEIGHT - TOP - BOTTOM}));
  const valueTicks = Array.from({length: VALUE_TICK_COUNT + 1}, (_, index) => {
    const value = minimum + index * (maximum - minimum) / VALUE_TICK_COUNT;
    return [createSvg('line', {x1: LEFT, x2: WIDTH - RIGHT, y1: getY(value), y2: getY(value)}),
      createSvg('text', {x: LEFT - 6, y: getY(value) + 4, 'text-anchor': 'end'},
        value.toLocaleString('en-US', {notation: 'compact', maximumSignificantDigits: 3}))];
  });
  const timeTicks = ['start', 'middle', 'end'].map((anchor, index) => {
    const time = axis.start + index * (axis.end - axis.start) / 2;
    return createSvg('text', {x: getX(time), y: HEIGHT - 6, 'text-anchor': anchor},
      formatTime(new Date(time).toISOString()).slice(0, axis.interval < 60_000 ? 19 : 16));
  });
  const groups = lines.map(({className, points}) => createSvg('g', {class: className},
    createSvg('path', {d: points.map((point, index) => {
      const {cx, cy} = getPosition(point);
      return `${points[index - 1]?.time === point.time - axis.interval ? 'L' : 'M'}${cx} ${cy}`;
    }).join('')}),
    points.map((point) => createSvg('a', {href: point.href, class: point.isIncomplete && 'partial'},
      createSvg('circle', {...getPosition(point), r: 3}, createSvg('title', {}, point.title))))));
  return createHtml('section', {class: 'card plot'}, createHtml('h2', {}, title),
    createSvg('svg', {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, 'aria-label': title}, shading, valueTicks.flat(), timeTicks, groups));
}
