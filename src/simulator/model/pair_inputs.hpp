// What a projection's expressions may know of a connection's two neurons. A new input is one entry of the
// table in pair_inputs.cpp.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/numerics/expression.hpp"

namespace spikemux::sim {

/// The projection must have its sources and targets.
std::vector<ExpressionInput> pair_inputs(const Projection& projection);

/// Fills the columns that the expression reads. The sites' neurons are the targets.
void fill_pair_inputs(const Projection& projection, const Expression& expression, const SourceId* sources,
                      const Sites& sites, std::vector<Column<double>>& columns);

}  // namespace spikemux::sim
