#pragma once

#include "codec/g711_lanes.h"

// Background noise keeps its spectrum for seconds, so a stored predictor of a high order is both faster and
// more accurate than an adaptive one.
namespace callcap::codec {

// Fits the filters to `ranks`, which holds rows of one sample per lane. Returns what take_filters will read.
LaneFilters append_fitted_filters(G711Law law, ByteView ranks, Bytes& encoded);
// Removes the output of append_fitted_filters from the start of `encoded`. Returns false if it is malformed.
bool take_filters(ByteView& encoded, LaneFilters& filters);

}  // namespace callcap::codec
