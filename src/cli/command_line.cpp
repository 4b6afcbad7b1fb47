#include "cli/command_line.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <iostream>
#include <sstream>

#include "cli/commands.hpp"
#include "cli/printing.hpp"
#include "launch/folder/checks/earlier_results.hpp"
#include "launch/folder/guards/intake.hpp"
#include "launch/folder/guards/run_files.hpp"
#include "launch/serving/recollection.hpp"
#include "launch/start/members/task_environment.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/system/files.hpp"

namespace spikemux::cli {
namespace {

/// For arguments that are too long for a command. Each ends with a zero byte. CLI11 takes the last first.
std::vector<std::string> read_arguments() {
  std::vector<std::string> arguments;
  for (std::string word; std::getline(std::cin, word, '\0');) arguments.push_back(word);
  std::ranges::reverse(arguments);
  return arguments;
}

/// The last of a repeated option counts, so that scripts can append to a command.
CLI::Option* add_text(CLI::App& app, const std::string& name, const std::string& value_name,
                      const std::string& help, const std::function<void(const std::string&)>& take) {
  return app.add_option_function<std::string>(name, take, help)->type_name(value_name)->take_last();
}

/// A repeated one is refused, since its user may think that the selections add up.
void add_selection(CLI::App& app, const std::string& name, const std::string& value_name,
                   const std::string& help, std::optional<std::string>& value) {
  add_text(app, name, value_name, help, [&value](const std::string& text) {
    value = text;
  })->multi_option_policy(CLI::MultiOptionPolicy::Throw);
}

/// CLI11 reads a flag's value as a count, and lets the errors of that through.
std::string why_no_flag_value(const std::string& text) try {
  CLI::detail::to_flag_value(text);
  return {};
} catch (const std::logic_error&) {
  return "its value must be on or off";
}

template <class Choice>
void add_choice(CLI::App& app, const std::string& name, Choice& choice,
                const std::vector<std::pair<std::string, Choice>>& words, const std::string& help) {
  std::string all;
  for (const auto& word : words) all += (all.empty() ? "" : "|") + word.first;
  add_text(app, name, all, help, [=, &choice](const std::string& text) {
    const auto found =
        std::find_if(words.begin(), words.end(), [&](const auto& word) { return word.first == text; });
    if (found == words.end())
      throw InputError(fmt::format("{} must be one of {}, not '{}'", name, all, text));
    choice = found->second;
  });
}

int simulate(const Arguments& arguments) { return launch::simulate(arguments.request); }

class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", "spikemux " SPIKEMUX_VERSION);
    app_.require_subcommand(0, 1);
    app_.footer("Exit status: 0 finished, 2 bad input, 3 stopped and resumable, 1 anything else.");
    add_simulating_commands();
    add_scripts_commands();
    add_reading_commands();
    add_stats();
    add_verify();
    add_plan();
    add_rehearse();
    add_positions();
    CLI::App& catalog =
        add_command("models", "List the models with their parameters and defaults, as JSON", models);
    add_text(catalog, "FILE", "", "Those of a NESTML file, in place of the built-in ones",
             [this](const std::string& text) { request_.model_file = text; });
    catalog.add_option("--step", arguments_.step_ms, "For the Python package: the step in ms")
        ->check(CLI::Range(0.001, 1000.0))
        ->group("");
    const Command tasks = [](const Arguments&) {
      fmt::print(answers(), "{}\n", launch::read_task_environment().size);
      return launch::exit_finished;
    };
    add_command("tasks", "For the Python package: how many tasks were started with this one", tasks)
        .group("");
    const Command check_files = [](const Arguments& arguments) {
      launch::refuse_run_file(arguments.output);
      return launch::exit_finished;
    };
    CLI::App& checking =
        *add_command("check-files", "For the Python package: refuse as others would", check_files).group("");
    add_path(checking, "--output", "FILE", arguments_.output, "That is to be written");
    CLI::App& counting =
        *add_command("census", "For the Python package: count the connections", census).group("");
    add_model(counting);
    counting.add_flag("--outline", arguments_.outline,
                      "Draw none: give the expected number, and the delays' bounds");
    CLI::App& listing =
        *add_command("connections", "For the Python package: list connections", connections).group("");
    add_model(listing);
    add_path(listing, "--among", "FILE", arguments_.among,
             "A byte for each neuron: 1 as a source, 2 as a target");
    add_command("bounds", "For the Python package: the range of an expression", bounds)
        .group("")
        ->add_option("--expression", arguments_.expression);
    add_command("sample-keys", "For the Python package: the keys of multimeters' samples", sample_keys)
        .group("")
        ->add_option("--multimeters", arguments_.recorder, "As JSON: each one's name and record_from");
  }

  int run(int count, char** words) {
    request_.program = launch::shell_word(words[0]);
    try {
      count == 2 && words[1] == std::string_view("--arguments-on-stdin") ? app_.parse(read_arguments())
                                                                         : app_.parse(count, words);
    } catch (const CLI::ParseError& error) {
      std::ostringstream help;
      const int status = app_.exit(error, help);
      fmt::print(answers(), "{}", help.str());
      return status == 0 ? launch::exit_finished : launch::exit_bad_input;
    }
    if (command_ != nullptr) return command_(arguments_);
    fmt::print(stderr, "{}", app_.help());
    return launch::exit_bad_input;
  }

 private:
  void add_simulating_commands() {
    CLI::App& run = add_command("run", "Simulate a model", simulate);
    add_model(run);
    add_out(run);
    add_options(run);
    add_hosts(run);
    run.add_flag("--resume", request_.resume_if_started,
                 "If DIR already holds a run of this model, go on with it");

    CLI::App& resume = add_command(
        "resume", "Go on from the last saved interval, with the earlier options unless new ones are given",
        simulate);
    add_folder(resume);
    add_options(resume);
    add_hosts(resume);
    add_text(resume, "--set", "", "", [](const std::string&) {
      throw InputError("a run keeps its model; to go on with changes, give --set to `spikemux branch`");
    })->group("");
    resume.add_option("--script-run", request_.script_run)->group("");
    resume.add_option("--slice", request_.slice_steps)->group("");
    resume.add_option("--script-entries", request_.script_place.entries)->group("");
    resume.add_option("--script-step", request_.script_place.step)->group("");
    resume.add_option("--asked-entries", request_.asked_entries)->group("");
    resume.add_flag("--temporary", request_.is_temporary)->group("");

    CLI::App& branch = add_command(
        "branch", "Start a new run from another's last saved step, with other stimuli or parameters",
        simulate);
    add_text(branch, "DIR", "", "The run to start from, which stays as it is",
             [this](const std::string& text) { request_.origin = text; })
        ->required();
    add_out(branch);
    add_text(branch, "--model", "FILE", "With the same wiring (default: that of DIR)",
             [this](const std::string& text) { request_.model_file = text; });
    add_overrides(branch);
    add_options(branch);
    add_hosts(branch);
    branch.add_flag("--resume", request_.resume_if_started,
                    "If --out already holds this branch, go on with it");
    branch
        .add_option("--restart", request_.overrides.restart_keys, "Give the state these initial values again")
        ->type_name("KEY,...")
        ->allow_extra_args(false)
        ->delimiter(',');
    branch
        .add_option("--from-step", request_.from_step,
                    "A step that the origin has kept, or its last saved one if a crash has left that open")
        ->type_name("STEP")
        ->check(CLI::Range(Step{1}, max_step).description(""));
    branch.add_flag("--allow-no-effect", request_.allows_no_effect, "Accept changes that can have no effect");

    for (CLI::App* each : {&run, &resume, &branch}) {
      each->add_flag(launch::accept_earlier_flag, request_.accepts_earlier_results,
                     "Build on an earlier release's results although they may be wrong");
      for (const launch::ConsentFlag& flag : launch::consent_flags)
        each->add_flag(flag.name, request_.consent.*flag.is_given, flag.help);
    }

    CLI::App& gather = add_command("gather", "Bring the saved state of other machines' folders into one",
                                   [](const Arguments& arguments) {
                                     launch::gather_folders(arguments.request.folder, arguments.other_folders,
                                                            arguments.request.consent.lost_steps);
                                     return launch::exit_finished;
                                   });
    add_folder(gather);
    gather
        .add_option("OTHERS", arguments_.other_folders, "Other folders of that run, which stay as they are")
        ->type_name("")
        ->required();
    gather.add_flag("--accept-lost-steps", request_.consent.lost_steps,
                    "Do without files that cannot be read");

    CLI::App& reference =
        add_command("reference", "Simulate a model uncompressed, on one process and one thread",
                    [](const Arguments& arguments) { return launch::simulate_reference(arguments.request); });
    add_model(reference);
    add_out(reference);
    add_options(reference, {"duration", "audit"});
    add_text(reference, "--changes", "FILE",
             "The model/changes.log of a script's run, whose model/model.toml is MODEL",
             [this](const std::string& text) { request_.changes = text; });
  }

  void add_scripts_commands() {
    CLI::App& serve =
        *add_command("serve", "For the Python package: a run that a script drives", simulate).group("");
    add_model(serve);
    add_out(serve);
    add_options(serve);
    add_hosts(serve);
    serve.add_option("--script-run", request_.script_run);
    serve.add_flag("--temporary", request_.is_temporary, "The script does not keep the run");
    serve.add_option("--slice", request_.slice_steps, "The script's min_delay, in steps")
        ->required()
        ->check(CLI::Range(Step{1}, sim::max_delay_steps));

    const Command recollect = [](const Arguments& given) {
      launch::recollect(given.request, given.descriptor);
      return launch::exit_finished;
    };
    CLI::App& answers =
        *add_command("answers", "For the Python package: what a kept run has told its script", recollect)
             .group("");
    add_model(answers);
    add_out(answers);
    add_options(answers, {"timeout"});
    answers.add_option("--slice", request_.slice_steps)->required();
    answers.add_flag(launch::accept_earlier_flag, request_.accepts_earlier_results);
    answers.add_option("--to", arguments_.descriptor)->required();

    const Command join = [](const Arguments& given) { return launch::join_crew(given.request, given.crew); };
    CLI::App& crew =
        *add_command("crew", "For the Python package: one of a script's machines", join).group("");
    add_path(crew, "--out", "DIR", request_.folder, "For the runs of a machine that only serves");
    add_options(crew);
    add_hosts(crew);
    crew.add_flag("--keep", arguments_.crew.keeps_runs);
    crew.add_flag("--progress", arguments_.crew.shows_progress);
    crew.add_option("--memory", arguments_.crew.memory);
  }

  void add_reading_commands() {
    CLI::App& comparing = add_command("compare", "Compare two records; exits 1 if they differ", compare);
    add_folder(comparing);
    add_path(comparing, "OTHER", "", arguments_.second_folder, "Another run's folder")->required();

    CLI::App& exporting = add_command("spikes", "Print or export the record", spikes);
    add_folder(exporting);
    using enum sim::SpikeFormat;
    add_choice(exporting, "--format", arguments_.format,
               {{"text", text}, {"nest", nest}, {"gdf", gdf}, {"sonata", sonata}, {"binary", binary}},
               "The default, text, is one line of ID STEP for each spike");
    add_path(exporting, "--output", "FILE", arguments_.output, "Default: standard output");
    add_filter(exporting);

    CLI::App& tracing = add_command("traces", "Print or export a recorder's samples", traces);
    add_folder(tracing);
    tracing.add_option("--recorder", arguments_.recorder)->type_name("NAME")->required();
    add_choice(tracing, "--format", arguments_.trace_format,
               {{"csv", sim::TraceFormat::csv},
                {"nest", sim::TraceFormat::nest},
                {"sonata", sim::TraceFormat::sonata},
                {"binary", sim::TraceFormat::binary}},
               "Default: csv");
    add_path(tracing, "--output", "FILE", arguments_.output, "Default: standard output");
    add_window(tracing);

    add_weights();

    CLI::App& plotting =
        add_command("plot", "Draw a raster, the populations' rates and where the time went", plot);
    add_folder(plotting);
    add_path(plotting, "--output", "FILE", arguments_.output, "Ends in .png, .svg or .pdf")->required();
    add_filter(plotting);

    CLI::App& watching = add_command("status", "Show a run's state, without disturbing it", status);
    add_folder(watching);
    watching.add_flag("--json", arguments_.json, "For programs");
  }

  void add_weights() {
    CLI::App& weighing =
        add_command("weights", "List or sum up one synapse type's weights at the last saved step", weights);
    add_folder(weighing);
    add_synapse_filter(weighing);
    add_choice(weighing, "--format", arguments_.weight_format,
               {{"csv", sim::WeightFormat::csv}, {"binary", sim::WeightFormat::binary}}, "Default: csv");
    add_path(weighing, "--output", "FILE", arguments_.output, "Default: standard output");
    sim::WeightSummary& summary = arguments_.summary;
    CLI::Option* histogram =
        add_text(weighing, "--histogram", "BINS", "Only count the weights, in so many bins",
                 [&summary](const std::string& text) {
                   summary.bins = whole_number<std::uint32_t>("--histogram", text);
                 });
    add_text(weighing, "--range", "LOW,HIGH",
             "Of the bins (default: the rule's bounds, or else that of the weights)",
             [&summary](const std::string& text) { summary.range = text; })
        ->needs(histogram);
    CLI::Option* means =
        weighing
            .add_flag("--means", summary.has_means,
                      "Only give their number, mean and spread for each pair of populations or groups")
            ->excludes(histogram);
    weighing
        .add_option("--group", summary.groups,
                    "Takes these neurons out of their populations, such as cued=1-200")
        ->type_name("NAME=IDS")
        ->allow_extra_args(false)
        ->needs(means);
  }

  void add_synapse_filter(CLI::App& app) {
    sim::SynapseFilter& filter = arguments_.synapses;
    app.add_option("--synapse-type", filter.type, "Needed unless --projection is given")->type_name("NAME");
    app.add_option("--projection", filter.projections,
                   "Only this one, by its name or its position from 0; may be repeated")
        ->type_name("NAME")
        ->allow_extra_args(false);
    const auto add = [&](const char* name, const char* value_name, const char* help,
                         std::optional<std::string>& value) {
      add_selection(app, name, value_name, help, value);
    };
    add("--population", "NAME", "Only synapses within this one", filter.both.population);
    add("--source-population", "NAME", "Only those from this one", filter.sources.population);
    add("--target-population", "NAME", "Only those onto this one", filter.targets.population);
    add("--neurons", "IDS", "Only synapses among these, such as 1-100,205", filter.both.neurons);
    add("--sources", "IDS", "Only those from these", filter.sources.neurons);
    add("--targets", "IDS", "Only those onto these", filter.targets.neurons);
  }

  void add_stats() {
    CLI::App& measuring =
        add_command("stats", "Give each population's rate, CV and correlation, as CSV", stats);
    add_folder(measuring);
    add_filter(measuring);
    measuring.get_option("--from")->description("Where the first window begins");
    measuring
        .add_option("--window", arguments_.windows.window_ms,
                    "A row for each span of this length (default: one for all)")
        ->type_name("MS");
    measuring
        .add_option("--bin", arguments_.windows.bin_ms,
                    "Correlate the numbers of spikes in bins of this length (default: 2)")
        ->type_name("MS");
    add_path(measuring, "--output", "FILE", arguments_.output, "Default: standard output");
  }

  void add_verify() {
    CLI::App& verifying = add_command(
        "verify", "Simulate a sample of neurons again with the reference; exits 1 if their spikes differ",
        verify);
    add_folder(verifying);
    add_text(verifying, "--neurons", "N",
             fmt::format("How many to sample (default: {})", arguments_.sample_size),
             [this](const std::string& text) {
               arguments_.sample_size = whole_number<std::uint32_t>("--neurons", text);
             });
    add_text(verifying, "--seed", "N", "Picks the sample (default: 0)", [this](const std::string& text) {
      arguments_.sample_seed = whole_number<std::uint64_t>("--seed", text);
    });
    verifying.add_option("--to", arguments_.filter.to_ms, "The last time to check")->type_name("MS");
  }

  void add_plan() {
    CLI::App& planning =
        add_command("plan", "Predict memory, disk space and traffic, without building the network", plan);
    add_model(planning);
    add_options(planning,
                {"processes", "threads", "compression", "sharing", "shares", "workers", "duration",
                 "checkpoint-every", "keep-every", "weights-every", "recover-within", "evict-after"});
    planning.get_option("--threads")->description("Thread partitions in each process (default: 1)");
    add_machines(planning);
    add_text(planning, "--disks", "D", "How many disks hold the run (default: 1, a folder that all share)",
             [this](const std::string& text) { arguments_.disks = whole_number<Machine>("--disks", text); });
    const auto take_factor = [this](double factor) {
      if (!(factor >= 1e-6 && factor <= 1e9)) throw InputError("--real-time-factor must be from 1e-6 to 1e9");
      arguments_.real_time_factor = factor;
    };
    planning
        .add_option_function<double>(
            "--real-time-factor", take_factor,
            "Wall seconds for one of model time, for the figures of an hour (default: 1)")
        ->type_name("F")
        ->take_last();
    planning.add_flag("--branch", arguments_.plans_branch, "Give the disk space of a branch of such a run");
    planning.add_flag("--script", arguments_.plans_script,
                      "Give the disk space of a PyNEST script that changes its network");
    add_rate(planning, "Mean firing rate (default: 5)");
    planning.add_flag("--json", arguments_.json, "For programs");
  }

  void add_positions() {
    CLI::App& placing = add_command("positions", "Print where a model's neurons lie, as CSV", positions);
    add_model(placing);
    add_text(placing, "--population", "NAME", "Only this one",
             [this](const std::string& text) { arguments_.population = text; });
    placing.add_flag("--binary", arguments_.binary, "For each population, a line of JSON and then doubles");
  }

  void add_rehearse() {
    CLI::App& rehearsing = add_command(
        "rehearse", "Time one rank of a large run on this machine, with made-up spikes of the others",
        rehearse);
    add_model(rehearsing);
    add_options(rehearsing, {"processes", "threads", "compression", "routing", "sharing", "shares", "workers",
                             "duration"});
    rehearsing.get_option("--processes")->description("Processes of the large run")->required();
    rehearsing.get_option("--threads")->description("Thread partitions in each of them")->required();
    rehearsing.get_option("--duration")->description("Model time to play (default: the model's, up to 1000)");
    add_machines(rehearsing);
    add_text(rehearsing, "--rank", "R", "The one to play (default: the one with most work)",
             [this](const std::string& text) { arguments_.rank = whole_number<Rank>("--rank", text); });
    CLI::Option* rate =
        add_rate(rehearsing, "The others' mean firing rate (default: that of the rank's own neurons)");
    add_path(rehearsing, "--rates-from", "DIR", arguments_.rates_from,
             "Take each population's rate from this run, which may be of a smaller copy of the model")
        ->excludes(rate);
    rehearsing.add_flag("--json", arguments_.json, "For programs");
  }

  void add_machines(CLI::App& app) {
    add_text(
        app, "--machines", "M", "How many like this one the processes share (default: one each)",
        [this](const std::string& text) { arguments_.machines = whole_number<Machine>("--machines", text); });
  }

  CLI::Option* add_rate(CLI::App& app, const char* help) {
    const auto take = [this](double rate_hz) {
      if (!std::isfinite(rate_hz) || rate_hz < 0) throw InputError("--rate must be 0 Hz or more");
      arguments_.rate_hz = rate_hz;
    };
    return app.add_option_function<double>("--rate", take, help)->type_name("HZ")->take_last();
  }

  CLI::App& add_command(const char* name, const char* help, Command command) {
    return *app_.add_subcommand(name, help)->callback([this, command] { command_ = command; });
  }

  static CLI::Option* add_path(CLI::App& app, const char* name, const char* value_name, Path& path,
                               const char* help) {
    return add_text(app, name, value_name, help, [&path](const std::string& text) { path = text; });
  }

  void add_folder(CLI::App& app) {
    add_path(app, "DIR", "", request_.folder, "The run's folder")->required();
  }

  void add_out(CLI::App& app) {
    add_path(app, "--out", "DIR", request_.folder, "The folder for the record, checkpoints and report")
        ->required();
  }

  void add_model(CLI::App& app) {
    add_text(app, "MODEL", "", "A model file", [this](const std::string& text) {
      request_.model_file = text;
    })->required();
    add_overrides(app);
  }

  void add_overrides(CLI::App& app) {
    add_text(app, "--seed", "N", "In place of the model's", [this](const std::string& text) {
      request_.overrides.seed = whole_number<std::uint64_t>("--seed", text);
    });
    app.add_option("--set", request_.overrides.assignments,
                   "Override a value, such as population.E.params.I_e=10")
        ->type_name("KEY=VALUE")
        ->allow_extra_args(false);
  }

  /// All of a run's options, or only those named.
  void add_options(CLI::App& app, std::initializer_list<std::string_view> only = {}) {
    for (const launch::OptionSpec& spec : launch::option_specs()) {
      if (only.size() > 0 && std::find(only.begin(), only.end(), spec.name) == only.end()) continue;
      const std::string name = fmt::format("--{}", spec.name);
      const auto set = [this, &spec](const std::string& text) { request_.options[spec.name] = text; };
      if (spec.value_name == nullptr) {
        app.add_flag_function(
               name, [set](std::int64_t count) { set(count > 0 ? "on" : "off"); }, spec.help)
            ->check(why_no_flag_value);
      } else {
        const std::string fallback =
            spec.fallback == nullptr ? "" : fmt::format(" (default: {})", spec.fallback);
        add_text(app, name, spec.value_name, spec.help + fallback, set);
      }
    }
  }

  void add_hosts(CLI::App& app) {
    add_text(app, "--hosts", "HOST[:PORT],...", "The machines, each of which runs this command",
             [this](const std::string& text) { request_.host_options.hosts = text; });
    add_text(app, "--host-index", "I", "This machine's position in --hosts, from 0",
             [this](const std::string& text) {
               request_.host_options.index = whole_number<Machine>("--host-index", text);
             });
    add_path(app, "--secret-file", "FILE", request_.host_options.secret_file,
             "The same random text on every machine");
    using enum launch::TransportChoice;
    add_choice(app, "--transport", request_.transport, {{"tcp", tcp}, {"mpi", mpi}},
               "Default: mpi where mpirun or srun offers it, else tcp");
    add_text(app, "--interface", "NAME", "Under mpirun or srun: use TCP, over this network interface",
             [this](const std::string& text) { request_.interface = text; });
  }

  void add_filter(CLI::App& app) {
    sim::SpikeFilter& filter = arguments_.filter;
    add_selection(app, "--population", "NAME", "Only this one", filter.population);
    add_selection(app, "--neurons", "IDS", "Only these, such as 1-100,205", filter.neurons);
    add_window(app);
  }

  void add_window(CLI::App& app) {
    sim::SpikeFilter& filter = arguments_.filter;
    app.add_option("--from", filter.from_ms, "The first time to include")->type_name("MS");
    app.add_option("--to", filter.to_ms, "The last time to include")->type_name("MS");
  }

  CLI::App app_{"Simulates spiking networks on many processes, with the same spikes on every layout.",
                "spikemux"};
  Arguments arguments_;
  launch::Request& request_ = arguments_.request;
  Command command_ = nullptr;
};

}  // namespace

int run_command_line(int count, char** words) { return CommandLine().run(count, words); }

}  // namespace spikemux::cli
