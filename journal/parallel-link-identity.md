# One matcher of parallel links

## Problem

Four parts of the product matched parallel links, each in its own way: the gate by the most equal cells in four classes of columns, the
export by five rules about "distinctive" values and "quantities", the engine by row order, and the merge by whole rows at one index.
The gate never admitted doubt. It took any cell that is no number for an identifier, so `role=main` could outvote the delay of a link.

## Options

| option | result |
|---|---|
| Parallel links need an ID before any edit. | The simplest rule. It refuses a refresh of all measured delays in every inventory that exists today. |
| An ID or equal cells; any other link is new. | The same refresh then turns every old overload of such a link into a new one. |
| Also the position of the row. | Right for the export and the merge, but the order of rows must not change a verdict. |
| An ID, equal cells, then evidence that no column contradicts. | **Chosen.** No column has a weight. Only the export and the merge count the position, and they require it. |

In doubt, the export and the merge refuse. The gate compares the links as new ones and asks for an ID in a warning, because a refusal
would block the edit even where no link is overloaded. It still pairs them to measure the moved traffic.

The first guess was that this can only add findings. Of 392 random edits of two or three links, 6 were refused only without IDs, but 4 only
with them: a new link may be overloaded if it relieves another. In those 4 the highest utilization between the two routers did not rise.

The engine needs no identity, because a repair compares what two matched arcs do. It uses the matcher only if a bundle changes its size
and the match keeps the order, on which ties depend.

## What users lose

The export asks for `link_number` if one change edits a link without an ID and also adds, removes or moves a row between the same
routers. It used to follow any unique value, which was a guess: `8,20` after `5,10` and `9,20` may be either link.
