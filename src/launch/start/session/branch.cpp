#include "launch/start/session/branch.hpp"
#include "base/reading.hpp"
#include "launch/folder/checks/label.hpp"

#include <fmt/format.h>

#include <span>
#include <thread>
#include <utility>

#include "launch/conversion/conversion.hpp"
#include "launch/conversion/earlier_options.hpp"
#include "launch/conversion/judgement.hpp"
#include "launch/folder/checks/earlier_results.hpp"
#include "launch/folder/checks/parting.hpp"
#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/parting_edit.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/start/session/witness_choice.hpp"
#include "launch/status/console.hpp"
#include "launch/status/report_file.hpp"
#include "launch/status/run_status.hpp"
#include "launch/system/files.hpp"
#include "launch/witness/open_witness.hpp"
#include "simulator/engine/state/branch_items.hpp"
#include "simulator/model/branches/branch_limits.hpp"
#include "simulator/model/branches/copy_mark.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/branches/open_values.hpp"
#include "simulator/model/branches/restarts.hpp"
#include "simulator/model/branches/section_names.hpp"
#include "simulator/model/branches/wiring_difference.hpp"
#include "simulator/model/document/document.hpp"
#include "spikemux/kept_checkpoints.hpp"
#include "spikemux/record.hpp"
#include "spikemux/stored_checkpoint.hpp"
#include "spikemux/witnessed_step.hpp"

namespace spikemux::launch {
namespace {

/// Empty if `read` fails, and other members may be able to do it.
template <class Read>
auto unless_left_to_others(Rank members, const Read& read, std::string* why = nullptr)
    -> std::optional<decltype(read())> try {
  return read();
} catch (const Error& error) {
  if (members == 1 && dynamic_cast<const DiskError*>(&error) != nullptr) throw;
  if (members == 1) throw InputError(error.what());
  say(fmt::format("{}; relying on the other machines", error.what()));
  if (why != nullptr) *why = error.what();
  return {};
}

/// The last step at which the run in `folder` is known to have saved or ended.
Step step_reached_in(const Path& folder) try {
  const StoredSteps stored = stored_steps(*make_system_disk(), folder);
  return std::max(
      {stored.saved, stored.ended ? stored.recorded : 0, read_ending(folder).value_or(Ending()).last_step});
} catch (const Error&) {
  return 0;
}

Manifest intact_manifest(const Path& folder) {
  std::string damage;
  try {
    Manifest manifest = read_manifest(folder).value();
    damage = damage_of_model(folder, manifest.files);
    if (damage.empty()) return manifest;
  } catch (const FormatError& error) {
    damage = error.what();
  }
  throw InputError(damage + how_to_mend(folder));
}

bool sets_duration(const Request& request) {
  const auto is_of_duration = [](const std::string& text) {
    return text.starts_with("simulation.duration_ms");
  };
  return request.model_file || std::ranges::any_of(request.overrides.assignments, is_of_duration);
}

void inherit(Request& request, const sim::Inheritance& inheritance, const StoredModel& stored) {
  sim::ModelOverrides& overrides = request.overrides;
  overrides.quirks = stored.manifest().quirks;
  overrides.inheritance = inheritance;
  overrides.duration_ms = settings_from(request.options).duration_ms;
  if (!request.model_file) request.model_file = inheritance.model;
}

/// One that the origin had, and has passed without applying it. That is a matter of the origin's results.
bool is_missed_rescale(const sim::Change& change, const sim::Model& origin, const sim::Model& branch,
                       Step step) {
  if (change.kind != "projection" || change.key != "rescale") return false;
  const auto& before = origin.projections[change.before.value()].rescaling;
  const auto& now = branch.projections[change.now.value()].rescaling;
  return before && now && before->step < step && before->step == now->step && before->by == now->by;
}

std::set<sim::Restart> restarts_among(const std::vector<sim::Change>& changes) {
  std::set<sim::Restart> restarts;
  for (const sim::Change& change : changes) {
    if (change.restart) restarts.insert(*change.restart);
  }
  return restarts;
}

/// A machine that knows no path, or only another's, takes any where no other run is.
bool is_origins_place(const Request& request, const Manifest& branch, bool holds_a_run) {
  const auto is_same = [&] {
    return (!branch.origins_place.empty() && origins_place(request) == branch.origins_place) ||
           (branch.origin && resolved(request.origin.value() / "x") == resolved(branch.origin->folder / "x"));
  };
  const bool is_known = branch.origin ? branch.knows_origins_path : !branch.origins_place.empty();
  return unless_denied(is_same) || (!is_known && !holds_a_run);
}

/// A branch that has begun needs nothing of its origin, so one that cannot be read in its place counts as
/// gone.
std::optional<Manifest> manifest_of_origin(const Request& request, const Manifest& branch) try {
  const std::optional<Manifest> there = readable_manifest(request.origin.value());
  // A spare of release 0.10.0 has left such a folder.
  return there && there->run == 0 && !has_stored_files(*request.origin) ? std::nullopt : there;
} catch (const DiskError&) {
  if (!is_origins_place(request, branch, false)) throw;
  return {};
}

/// An origin may have been moved, extended or removed since the branch began, or made anew. For a branch that
/// began at step 0, the caller must still compare the models.
bool is_origin(const Request& request, const std::optional<Manifest>& there, const Manifest& branch) {
  if (there && there->run != 0 && there->run == branch.origins_run) return true;
  const bool is_another_run = there && branch.origins_run != 0;
  const bool is_in_place = is_origins_place(request, branch, there.has_value());
  if (!branch.origin)
    return there ? !is_another_run || settings_from(there->options).duration_ms == 0 : is_in_place;
  const Path& folder = request.origin.value();
  const Origin& origin = *branch.origin;
  if (has_other_changes(folder, branch)) return false;
  try {
    const Origin found = origin_in(*make_system_disk(), folder);
    return found.model == origin.model && ((is_in_place && !is_another_run) || found.step == origin.step ||
                                           found.doubtful_step == origin.step);
  } catch (const DiskError&) {
    if (is_another_run || !is_in_place) throw;
    return true;
  } catch (const Error&) {
    return is_in_place && !is_another_run;
  }
}

/// 0 if the origin has no witness. A copy of a run can be branched where its witness is out of reach, unless
/// its machine may have been evicted.
Step step_by_witness_of(const Path& folder, const Manifest& manifest, const Request& request) {
  const std::optional<WitnessName> witness =
      witness_of_origin(request, folder, manifest, stored_steps(*make_system_disk(), folder));
  try {
    return witness ? witnessed_step(*witness, witness_opener(request.named_witness())) : 0;
  } catch (const WitnessAway& away) {
    const std::string doubt =
        fmt::format("{} may have been saved further on other disks: {}", folder.string(), away.what());
    if (settings_from(manifest.options).evict_after && !read_ending(folder))
      throw InputError(doubt + "; mend that, or add --accept-lost-steps to begin at this folder's last step");
    say(doubt);
    return 0;
  }
}

bool has_kept(const Path& folder, const Manifest& manifest, Step step) {
  // A script's model is known only at its last saved step.
  return !manifest.has_changes() && std::ranges::binary_search(kept_steps(*make_system_disk(), folder), step);
}

/// With all its parts, and whether or not a mark has reported it.
bool holds_checkpoint(Disk& disk, const Path& folder, Step step) try {
  open_checkpoint(disk, folder, step);
  return true;
} catch (const InputError&) {
  return false;
}

/// A run that goes on removes its checkpoints sooner than a branch could load one, so that must be a kept
/// one. Gives the reason why this folder has none for the request, if so.
std::string obstacle_in_live_origin(const Request& request, Rank members) {
  const Path& folder = request.origin.value();
  const std::optional<Manifest> manifest = readable_manifest(folder);
  if (!manifest || manifest->has_changes() || last_saved_step(*make_system_disk(), folder) == 0)
    return folder.string() + " is in use; stop its run, or let it finish, before you branch from it";
  // Machines would pick different steps, and a budget has no room for a checkpoint that was not planned.
  const bool may_keep_now = members == 1 && !settings_from(manifest->options).disk_budget;
  if (request.from_step ? has_kept(folder, *manifest, *request.from_step) : may_keep_now) return {};
  return folder.string() +
         " is in use; stop its run, or give one of the steps that its --keep-every has kept as --from-step, "
         "which `status` lists";
}

std::string describe_later_save(const Path& folder, Step here, Step witnessed) {
  return fmt::format(
      "step {1} may not be the origin's last: its witness says that it was saved up to step {2}, "
      "on other disks than {0}; branch from those, or add --accept-lost-steps to begin at step {1}",
      folder.string(), here, witnessed);
}

/// A command may only be waiting in an old folder. One that works there marks a step just after its witness.
void refuse_if_left_behind(const Path& folder, Step witnessed) {
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  for (Step here; (here = last_saved_step(*make_system_disk(), folder)) < witnessed;) {
    if (std::chrono::steady_clock::now() > end)
      throw InputError(describe_later_save(folder, here, witnessed));
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

}  // namespace

std::unique_ptr<BranchPoint> BranchPoint::open(const Request& request, Rank members,
                                               Reservation& reservation) {
  const Path& folder = request.origin.value();
  const auto read_state = [&] {
    if (!has_manifest(folder))
      throw InputError(folder.string() + " holds no run to branch from" + how_to_mend(folder));
    return read_run_status(folder).state;
  };
  std::string why;
  const auto state = unless_left_to_others(members, read_state, &why);
  const bool is_live = state && !has_ended(*state);
  if (const std::string obstacle = is_live ? obstacle_in_live_origin(request, members) : "";
      !obstacle.empty()) {
    if (members == 1 || !request.from_step) throw OriginOutOfStep(obstacle);
    reservation = {obstacle, max_step, /*is_void_if_kept=*/true};
    return nullptr;
  }
  bool lacks_pointer = false;
  const auto read = [&] {
    const Manifest manifest = intact_manifest(folder);
    auto point = std::make_unique<BranchPoint>(folder, manifest, request.from_step);
    if (!request.model_file) point->stored_.set_scripts_gains_apart();  // A file shows them as gains.
    const Manifest& judged = point->stored_.manifest();
    point->ambiguous_gains_ = conversion::doubtful_gains(folder, judged, point->model());
    point->ambiguous_gains_.insert(judged.scripts_gains.begin(), judged.scripts_gains.end());
    point->doubt_ = doubt_about_duration(folder, manifest);
    try {
      point->is_kept_step_ = point->find_kept_step(request, members, is_live);
      if (!point->is_kept_step_) point->find_last_step(request, members, reservation);
    } catch (const UnreadPointer&) {
      lacks_pointer = true;
      throw;
    }
    return point;
  };
  auto point = state ? unless_left_to_others(members, read, &why).value_or(nullptr) : nullptr;
  if (point) return point;
  if (const Step reached = step_reached_in(folder); reached > 0)
    reservation = {why, lacks_pointer ? max_step : reached - 1, /*is_void_if_kept=*/true};
  return nullptr;
}

bool BranchPoint::find_kept_step(const Request& request, Rank members, bool is_live) {
  std::optional<Step> step = request.from_step;
  if (step ? !has_kept(folder_, manifest_, *step) : !is_live) return false;
  const auto disk = make_system_disk();
  require_own_label(folder_);
  if (!step) {
    if (!request.consent.lost_steps)
      refuse_if_left_behind(folder_, step_by_witness_of(folder_, manifest_, request));
    step = keep_last_checkpoint(*disk, folder_);
    say(fmt::format(
        "{} is going on, so its last checkpoint is now kept in {}; you may remove that folder once "
        "its branches are simulating",
        folder_.string(), kept_folder(folder_, *step).string()));
  }
  // To refuse before the build if a part is missing.
  if (members == 1) open_checkpoint(*disk, kept_folder(folder_, *step), *step);
  const std::optional<Digest> model = model_of_files(*disk, folder_);
  if (!model) throw InputError(folder_.string() + " holds no intact saved checkpoint");
  origin_ = Origin{absolute(folder_), *step, *model};
  return true;
}

void BranchPoint::find_last_step(const Request& request, Rank members, Reservation& reservation) {
  const Step last_step = stored_.model().last_step;
  if (last_step == 0) return;
  const auto disk = make_system_disk();
  require_own_label(folder_);
  require_saved_end(folder_, manifest_, last_step);
  const Step witnessed = request.consent.lost_steps ? 0 : step_by_witness_of(folder_, manifest_, request);
  if (const std::optional<Step> step = request.from_step) {
    if (const Step saved = last_saved_step(*disk, folder_); *step < saved) {
      const std::string lack = fmt::format(
          "{} is saved up to step {}, which is after --from-step {}; `status` lists any steps "
          "that it has kept",
          folder_.string(), saved, *step);
      if (members == 1 || manifest_.has_changes()) throw InputError(lack);
      reservation = {lack, saved - 1, /*is_void_if_kept=*/true};  // It may still have the newest options.
    }
    if (members > 1 && manifest_.has_changes() &&
        Course::of(folder_, manifest_, step_reached_in(folder_))
            .is_outdated_by({.reached = *step, .logged = {0, *step}}))
      throw InputError(
          fmt::format("{} does not know whether its script went on to step {}", folder_.string(), *step));
    const std::optional<Digest> model = model_of_files(*disk, folder_);
    if (!model) throw InputError(folder_.string() + " holds no intact saved checkpoint");
    // To refuse before the build if a part is missing.
    if (members == 1) open_checkpoint(*disk, folder_, *step);
    origin_ = Origin{absolute(folder_), *step, *model};
    return;
  }
  if (members == 1) open_checkpoint(*disk, folder_);
  origin_ = origin_in(*disk, folder_);
  origin_->folder = absolute(folder_);
  Step doubtful = std::exchange(origin_->doubtful_step, 0);
  // A step is named only once it is durable, and reported only after that. A script may take one back.
  if (witnessed != 0 && !manifest_.has_changes() &&
      (witnessed == doubtful || witnessed == origin_->step ||
       (witnessed > origin_->step && holds_checkpoint(*disk, folder_, witnessed)))) {
    if (members == 1 && doubtful != 0) open_checkpoint(*disk, folder_, witnessed);
    origin_->step = witnessed;
    doubtful = 0;
  }
  const Step later = std::max(doubtful, witnessed);
  if (later <= origin_->step) return;
  const std::string question =
      later == doubtful
          ? fmt::format(
                "the run in {0} crashed while it saved step {2} on several disks, so its last saved step "
                "is {1} or {2}; give --from-step {1} or --from-step {2}, or first resume and stop it",
                folder_.string(), origin_->step, later)
          : describe_later_save(folder_, origin_->step, later);
  if (members == 1) throw InputError(question);
  reservation = {question, later - 1};
}

Options BranchPoint::complete(Request& request, Rank members) const {
  Options inherited = manifest_.options;
  if (sets_duration(request)) {
    inherited.erase("duration");
  } else if (!doubt_.empty() && !request.options.contains("duration")) {
    throw InputError(doubt_);
  }
  if (settings_from(inherited).processes < members)
    inherited = changed(inherited, {{"processes", std::to_string(members)}});
  const Step first_step = manifest_.origin.value_or(Origin()).step;
  sim::Inheritance inheritance = sim::inheritance_from(stored_.copy(), stored_.model(), first_step);
  // A script's changes count as --set does.
  if (manifest_.has_changes()) inheritance.given = model_folder(folder_) / model_name;
  inherit(request, inheritance, stored_);
  refuse_open_values(request);
  return inherited;
}

void BranchPoint::refuse_open_values(const Request& request) const {
  constexpr std::size_t most_lines = 20, longest_options = 4000;
  const Path& file = request.model_file.value();
  const std::vector<sim::OpenValue> open = sim::list_open_values(model(), file, request.overrides);
  if (open.empty()) return;
  const bool is_marked = sim::load_document(model().file, {}).contains(sim::copy_mark_key);
  const char* options_or_defaults = is_marked ? "--set" : "--set or an earlier release's defaults";
  std::string text =
      fmt::format("{} would be the branch's whole model, and may undo what {} changed in {}:", file.string(),
                  manifest_.has_changes() ? "the script" : options_or_defaults, folder_.string());
  for (const sim::OpenValue& each : std::span(open).first(std::min(open.size(), most_lines))) {
    text += fmt::format("\n  {}: {}", each.key, each.difference);
    if (!each.is_sure && !each.assignment.empty() && each.assignment.size() <= longest_options)
      text +=
          fmt::format("; if that is still the same section, --set {} keeps it", shell_word(each.assignment));
  }
  if (open.size() > most_lines) text += fmt::format("\n  and {} more", open.size() - most_lines);

  // A script's run and an early release's have no text that a copy could be recognised by.
  if (!manifest_.has_changes() && is_marked) {
    text += fmt::format("\nmake your edits in a copy of {}", (model_folder(folder_) / model_name).string());
  } else {
    text += fmt::format(
        "\nrun `{} branch {} --out START`, make your edits in a copy of START/model/model.toml, and branch "
        "from START",
        request.program, shell_word(folder_));
  }
  std::string options;
  for (const sim::OpenValue& each : open) {
    if (each.is_sure) options += " --set " + shell_word(each.assignment);
  }
  const auto has_no_option = [](const sim::OpenValue& each) { return each.assignment.empty(); };
  if (std::ranges::none_of(open, has_no_option) && !options.empty() && options.size() <= longest_options)
    text += "\nor give each value with --set; these keep the origin's:" + options;
  throw InputError(text);
}

std::string BranchPoint::check(Request& request, const sim::Model& model) const {
  const sim::Model& before = stored_.model();
  if (const std::string difference = sim::wiring_difference(before, model); !difference.empty()) {
    throw InputError(difference + "; a branch keeps the neurons and the wiring of its origin");
  }
  refuse_ambiguous_gains(request, model);
  const Step step = origin_.value_or(Origin()).step;
  const auto rescales = [&](const sim::Projection& each) {
    return each.rescaling && each.rescaling->step == step;
  };
  if (sim::types_change_the_grid(before, model) && std::ranges::none_of(model.projections, rescales)) {
    throw InputError(
        "a branch cannot change the range of its weights, as this one does by a synapse type's x, or by "
        "lambda or mu where additive learning starts from weights of 0");
  }
  if (step > model.last_step) {
    throw OriginOutOfStep(
        fmt::format("a duration of {:.10g} ms is less than the {:.10g} ms from which the branch begins",
                    model.last_step * model.step_ms, step * model.step_ms));
  }
  std::vector<sim::Change> changes = sim::list_changes(before, model, request.overrides);
  std::erase_if(changes,
                [&](const sim::Change& each) { return is_missed_rescale(each, before, model, step); });
  try {
    if (step > 0) sim::check_changes(before, model, step, changes, request.allows_no_effect);
  } catch (const InputError& error) {
    throw OriginOutOfStep(error.what());
  }
  request.overrides.inheritance.value().restarts = restarts_among(changes);
  std::string text = fmt::format("branching from {} at {:.10g} ms, with {}", folder_.string(),
                                 step * model.step_ms, changes.empty() ? "the same model" : "these changes:");
  for (const sim::Change& change : changes) text += "\n  " + change.text;
  if (step == model.last_step) text += "\nthat is also its end; give a later --duration, which counts from 0";
  return text;
}

void BranchPoint::refuse_ambiguous_gains(const Request& request, const sim::Model& model) const {
  for (const std::size_t at : ambiguous_gains_) {
    if (!conversion::replaces_gain(model, at, stored_.model().projections[at].gain)) continue;
    if (sim::load_document(model.file, request.overrides)["projection"][at]["gain"]["script"]) continue;
    throw InputError(fmt::format(
        "projection.{}.gain of {} {} for weights that a script set, which a new gain would undo; to "
        "multiply the present weights, write gain = {{ script = OLD_GAIN, from = 1, to = FACTOR, set = [] "
        "}}; "
        "to replace the old gain, write gain = {{ script = 1, from = 1, to = FACTOR }}",
        at, folder_.string(), stored_.manifest().scripts_gains.contains(at) ? "stands" : "may stand"));
  }
}

std::optional<Step> BranchPoint::step_if_behind(const sim::Model& model) const {
  const Step step = origin_.value_or(Origin()).step;
  const Step saved = last_saved_step(*make_system_disk(), folder_);
  const auto is_later = [&](const sim::Projection& each) {
    return each.rescaling && each.rescaling->step > step;
  };
  if (std::ranges::any_of(model.projections, is_later)) return step;
  return saved < step ? std::optional(saved) : std::nullopt;
}

void BranchPoint::pass_on(Manifest& branch, const sim::Model& model, bool accepts_earlier_results) const {
  const Manifest& converted = stored_.manifest();
  if (!accepts_earlier_results) refuse_earlier_results(folder_, converted);
  branch.quirks = converted.quirks;
  branch.earlier_results = converted.earlier_results;
  for (const std::size_t at : ambiguous_gains_) {
    const bool is_scripts = converted.scripts_gains.contains(at) &&
                            model.projections[at].gain == stored_.model().projections[at].gain;
    (is_scripts ? branch.scripts_gains : branch.doubtful_gains).insert(at);
  }
  branch.origin = origin_;
  branch.begins_at_kept_step = is_kept_step_;
  branch.origins_run = manifest_.run;
  if (!origin_) return;
  if (manifest_.has_changes()) {
    branch.origins_log = digest_of_changes_in(folder_, origin_->step);
    require_parting_edit(folder_, origin_->step);
  }
  branch.recordings_unknown_until = converted.recordings_unknown_until;
  const bool has_made_no_step = converted.origin && converted.origin->step == origin_->step;
  const std::uint8_t bits = has_made_no_step ? converted.sum_keys.origins : converted.sum_keys.own;
  branch.sum_keys = {bits, bits, converted.sum_keys.limit};
}

Digest BranchPoint::restarts(const Request& request) const {
  sim::Restarts restarts = {request.overrides.inheritance.value().restarts, {}};
  if (const auto& before = stored_.model().origin) restarts.of_origin = before->restarts;
  return restarts.digest();
}

Path origins_place(const Request& request) {
  return unless_denied([&] {
    return resolved(request.origin.value() / "x")
        .parent_path()
        .lexically_relative(resolved(request.folder / "x").parent_path());
  });
}

void require_first_step(const Request& request, const Manifest& branch) {
  const Step step = branch.origin.value_or(Origin()).step;
  if (request.from_step.value_or(step) == step) return;
  throw InputError(fmt::format("the branch in {} begins at step {}, not at --from-step {}",
                               request.folder.string(), step, request.from_step.value()));
}

std::optional<std::string> check_stored_branch(Request request, const Manifest& manifest) {
  const Path& folder = request.folder;
  const StoredModel stored(folder, manifest);
  const Path& copy = stored.copy();
  std::optional<sim::Inheritance> inheritance = sim::inheritance_of(copy);
  if (!inheritance && manifest.origin) {
    throw InputError(fmt::format("{} holds a branch of an earlier release; go on with: {} resume {}",
                                 folder.string(), request.program, shell_word(folder)));
  }
  const Path& named = request.origin.value();
  const std::optional<Manifest> there = manifest_of_origin(request, manifest);
  if (!inheritance || !is_origin(request, there, manifest)) {
    if (there || !inheritance)
      throw InputError(
          fmt::format("{} holds a run that is no branch of {}", folder.string(), named.string()));
    throw InputError(
        fmt::format("{} holds no run, and the origin of {} was in another place; go on with: {} resume {}",
                    named.string(), folder.string(), request.program, shell_word(folder)));
  }
  inheritance->model = copy / stored.manifest().name_of(sim::origin_name);
  std::optional<StoredModel>
      other;  // Without a checkpoint, only the model that it would give tells it apart.
  if (!manifest.origin && there && there->run != manifest.origins_run) {
    other.emplace(named, *there);
    inheritance = sim::inheritance_from(other->copy(), other->model(), 0);
  }
  inheritance->keeps_trains = !stored.model().first_twins.empty();
  const bool has_duration = sets_duration(request);
  inherit(request, *inheritance, stored);
  // The command means what it meant to the release that began the branch.
  const bool is_earlier = conversion::began_before_0_8(stored.manifest());
  if (is_earlier) request.overrides.assignments = conversion::with_whole_gains(request.overrides.assignments);
  const sim::Model model = sim::load_model(request.model_file.value(), request.overrides);
  Manifest wanted = stored.manifest();
  if (model.digest != wanted.copy_digest) wanted.model = model.digest;
  wanted.names = sim::names_digest(model.file, request.overrides);
  if (manifest.origin && wanted.model == manifest.model) {
    // At its own first step, an origin that is a branch would give the values of the origin before it.
    const auto origin = sim::load_origin_model(copy, model, max_step);
    sim::Restarts restarts = sim::restarts_in(copy);
    std::vector<sim::Change> changes = sim::list_changes(origin->model, model, request.overrides);
    std::erase_if(changes, [&](const sim::Change& each) {
      return is_earlier && each.restart && !restarts.own.contains(*each.restart) &&
             conversion::may_be_a_repeat(each, model.file, request.overrides);
    });
    restarts.own = restarts_among(changes);
    wanted.restarts = restarts.digest();
  }
  if (wanted.model != manifest.model && model.file != inheritance->model &&
      manifest.has_file(sim::given_name) && read_file(model.file) == read_file(copy / sim::given_name)) {
    throw InputError(fmt::format(
        "{} is not what this command asks for: it holds a run of another model or seed, from the same file; "
        "if release 0.8.2 or earlier began it with this command, give --model {}, or go on with: {} resume "
        "{}",
        folder.string(), shell_word(model_folder(folder) / model_name), request.program, shell_word(folder)));
  }
  refuse_other_run(folder, wanted, stored.manifest());
  return has_duration ? std::optional(number_text(model.last_step * model.step_ms)) : std::nullopt;
}

}  // namespace spikemux::launch
