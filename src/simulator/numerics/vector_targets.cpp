#include "simulator/numerics/vector_targets.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <strings.h>

#include <cstdlib>

#include "spikemux/errors.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/numerics/vector_targets.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

namespace spikemux::sim::HWY_NAMESPACE {
std::int64_t compiled_target() { return HWY_TARGET; }
}  // namespace spikemux::sim::HWY_NAMESPACE

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(compiled_target);

/// Asked once, since Highway's answer shrinks when targets are disabled.
const std::vector<std::int64_t>& supported_targets() {
  static const std::vector<std::int64_t> targets = hwy::SupportedAndGeneratedTargets();
  return targets;
}

std::string name_of(std::int64_t target) {
  return target == HWY_EMU128 || target == HWY_SCALAR ? "off" : hwy::TargetName(target);
}

}  // namespace

const std::vector<std::string>& available_vector_targets() {
  static const std::vector<std::string> names = [] {
    std::vector<std::string> list;
    for (const std::int64_t target : supported_targets()) list.push_back(name_of(target));
    return list;
  }();
  return names;
}

std::string active_vector_target() { return name_of(HWY_DYNAMIC_DISPATCH(compiled_target)()); }

void use_vector_target(std::string_view name) {
  for (const std::int64_t target : supported_targets()) {
    if (name.empty() || strcasecmp(std::string(name).c_str(), name_of(target).c_str()) == 0) {
      hwy::DisableTargets(target - 1);  // Lower bits are wider targets.
      return;
    }
  }
  throw InputError(fmt::format("SPIKEMUX_VECTORS: this processor has no '{}'; choose from {}", name,
                               fmt::join(available_vector_targets(), ", ")));
}

void use_vector_target_from_environment() {
  const char* name = std::getenv("SPIKEMUX_VECTORS");
  use_vector_target(name == nullptr ? "" : name);
}

}  // namespace spikemux::sim
#endif
