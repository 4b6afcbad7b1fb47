// Reads an expression's text, whose syntax is Python's and whose functions are NEST's.
#pragma once

#include <memory>

#include "simulator/model/values/quirks.hpp"
#include "simulator/numerics/expression.hpp"

namespace spikemux::sim {

/// Its values are all finite. Throws InputError with the place in the text.
std::shared_ptr<const Expression> parse_expression(std::string_view text,
                                                   std::span<const ExpressionInput> inputs = {},
                                                   Quirks quirks = {});

}  // namespace spikemux::sim
