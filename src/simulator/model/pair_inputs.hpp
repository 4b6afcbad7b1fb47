// What a projection's expressions may know of a connection's two neurons. A new input is one entry of the
// table in pair_inputs.cpp.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/numerics/expression.hpp"
#include "simulator/space/geometry.hpp"

namespace spikemux::sim {

inline constexpr std::string_view need_of_positions =
    "sources within one population that has positions, and targets within one whose positions have as many "
    "axes";

/// The projection must have its sources and targets. The ranges hold for pairs with that `separation`.
std::vector<ExpressionInput> pair_inputs(const Projection& projection, const Geometry& geometry,
                                         const Separation& separation);

bool reads_positions(const Expression& expression);

/// Fills the columns that the expression reads. It needs a `geometry` if it reads_positions().
void fill_pair_inputs(const Projection& projection, const Geometry* geometry, const Expression& expression,
                      const Pairs& pairs, std::vector<Column<double>>& columns);

}  // namespace spikemux::sim
