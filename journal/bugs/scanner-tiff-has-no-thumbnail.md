# A scanner's TIFF had no thumbnail

**Found by** the independent test of everyday use.

**Symptom.** It got 415.

**Cause.** A TIFF with a maker counted as a raw file, and a strip without tables as its preview.

**Fix.** If that preview fails, the pixels are decoded.

**Cost.** None known.

**Test.** `ThumbnailRendererTest`, sample `maker.tif`.
