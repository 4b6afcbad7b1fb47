#include "simulator/model/values/numbered_lists.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace spikemux::sim {

NumberedLists numbered_lists(const NeuronModel& model) {
  NumberedLists lists;
  const auto find = [&](std::string_view name) {
    const auto found = std::ranges::find(model.parameters, name, &NeuronParameter::name);
    return found == model.parameters.end() ? nullptr : &*found;
  };
  for (const NeuronParameter& head : model.parameters) {
    if (model.equations == nullptr || !head.name.ends_with("_1")) continue;
    const std::string_view name = head.name.substr(0, head.name.size() - 2);
    if (find(name) != nullptr) continue;
    std::vector<const NeuronParameter*>& list = lists[name];
    while (const NeuronParameter* next = find(fmt::format("{}_{}", name, list.size() + 1)))
      list.push_back(next);
  }
  return lists;
}

}  // namespace spikemux::sim
