#include "launch/start/branch.hpp"

#include <fmt/format.h>

#include "launch/status/console.hpp"
#include "launch/status/run_status.hpp"
#include "simulator/dynamics/input_grid.hpp"
#include "simulator/model/wiring_difference.hpp"
#include "spikemux/record.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::launch {
namespace {

/// Empty if `read` fails, and other members may be able to do it.
template <class Read>
auto unless_left_to_others(Rank members, const Read& read) -> std::optional<decltype(read())> try {
  return read();
} catch (const Error& error) {
  if (members == 1) throw InputError(error.what());
  say(fmt::format("{}; relying on the other machines", error.what()));
  return {};
}

/// The saved input and the learned weights are exact only on the origin's grid.
bool have_one_grid(const sim::Model& origin, const sim::Model& branch) {
  const auto shape = [](const sim::InputGrid& grid) {
    return std::tuple(grid.planes(), grid.quantum(), grid.limit());
  };
  return shape(sim::InputGrid(origin)) == shape(sim::InputGrid(branch));
}

bool sets_duration(const Request& request) {
  const auto is_of_duration = [](const std::string& text) {
    return text.starts_with("simulation.duration_ms");
  };
  return request.model_file || std::ranges::any_of(request.overrides.assignments, is_of_duration);
}

}  // namespace

std::unique_ptr<BranchPoint> BranchPoint::open(const Path& folder, Rank members) {
  auto opened = unless_left_to_others(members, [&] {
    if (!has_manifest(folder)) throw InputError(folder.string() + " holds no run to branch from");
    return std::make_unique<BranchPoint>(folder, read_manifest(folder).value());
  });
  if (!opened) return nullptr;
  std::unique_ptr<BranchPoint> point = *std::move(opened);
  if (!has_ended(read_run_status(folder).state)) {
    throw InputError(folder.string() +
                     " is in use; stop its run, or let it finish, before you branch from it");
  }
  const Step last_step = point->stored_.model().last_step;
  if (last_step == 0) return point;
  require_saved_end(folder, point->manifest_, last_step);
  point->origin_ = unless_left_to_others(members, [&] {
    const auto disk = make_system_disk();
    if (members == 1) open_checkpoint(*disk, folder);  // to refuse before the build if a part is missing
    return origin_in(*disk, std::filesystem::absolute(folder));
  });
  return point->origin_ ? std::move(point) : nullptr;
}

void BranchPoint::complete(Request& request, Rank members) const {
  Options inherited = manifest_.options;
  if (sets_duration(request)) inherited.erase("duration");
  if (settings_from(inherited).processes < members)
    request.options.emplace("processes", std::to_string(members));
  request.options = changed(inherited, request.options);
  if (!request.model_file) request.model_file = stored_.model().file;
}

void BranchPoint::check(const sim::Model& model) const {
  if (const std::string difference = sim::wiring_difference(stored_.model(), model); !difference.empty()) {
    throw InputError(difference + "; a branch keeps the neurons and the wiring of its origin");
  }
  if (!have_one_grid(stored_.model(), model)) {
    throw InputError(
        "a branch cannot change the range of its weights, as this one does by a synapse type's x, or by "
        "lambda "
        "or mu where additive learning starts from weights of 0");
  }
  if (!origin_ || origin_->step <= model.last_step) return;
  throw InputError(
      fmt::format("a duration of {:.10g} ms is less than the {:.10g} ms from which the branch begins",
                  model.last_step * model.step_ms, origin_->step * model.step_ms));
}

}  // namespace spikemux::launch
