// Sets the process up, and turns an error into a message and an exit status.
#include "cli/command_line.hpp"
#include "cli/printing.hpp"
#include "cli/questions.hpp"
#include "launch/status/console.hpp"
#include "launch/status/facts.hpp"
#include "launch/status/outcome.hpp"
#include "launch/system/signals.hpp"
#include "simulator/numerics/vector_targets.hpp"

namespace spikemux::cli {
namespace {

int run_program(int count, char** words) try {
  if (count == 3 && words[1] == std::string_view("--questions")) {
    answer_questions(words[0], whole_number<int>(words[1], words[2]), run_program);
    return launch::exit_finished;
  }
  launch::state_beginning();
  launch::stop_with_parent();
  sim::use_vector_target_from_environment();
  const int exit_status = run_command_line(count, words);
  finish_answers();
  launch::state_end({exit_status, launch::State::failed, {}});
  return exit_status;
} catch (const std::exception& error) {
  const launch::Outcome outcome = launch::outcome_of(error);
  launch::say(outcome.message);
  launch::state_end(outcome);
  return outcome.exit_status;
}

}  // namespace
}  // namespace spikemux::cli

int main(int count, char** words) { return spikemux::cli::run_program(count, words); }
